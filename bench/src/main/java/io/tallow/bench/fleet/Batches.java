package io.tallow.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.data.Field;
import io.tallow.bench.data.LineBuffer;
import java.util.List;

/** Renders one farm's batches as line protocol. */
final class Batches {
  private static final List<byte[]> TURBINE_NAMES =
      Farm.TURBINE_NAMES.stream().map(name -> name.getBytes(UTF_8)).toList();

  private final Farm farm;
  private final List<Table> tables;
  private final List<byte[]> lineStarts;
  private final long origin;

  /** No row is older than the second {@code origin}. */
  Batches(Farm farm, List<Table> tables, long origin) {
    this.farm = farm;
    this.tables = tables;
    this.origin = origin;
    this.lineStarts =
        tables.stream()
            .map(table -> (table.name() + ",farm=" + farm.name() + ",turbine=").getBytes(UTF_8))
            .toList();
  }

  /** Appends a batch: its own second's rows, late rows that are now due, and repeated rows. */
  void append(LineBuffer lines, long batch) {
    byte[] lineEnd = lineEnd(batch);
    int late = farm.firstLate(batch);
    for (int turbine = 0; turbine < farm.turbines(); turbine++) {
      if (turbine % Farm.ONE_IN != late) {
        appendRows(lines, turbine, batch, lineEnd);
      }
    }
    for (int delay : Farm.DELAYS) {
      long second = batch - delay;
      if (second >= origin && farm.delay(second) == delay) {
        appendSome(lines, farm.firstLate(second), second);
      }
    }
    long repeated = batch - Farm.REPEAT_AFTER;
    if (repeated >= origin) {
      appendSome(lines, farm.firstRepeated(repeated), repeated);
    }
  }

  private void appendSome(LineBuffer lines, int first, long second) {
    for (int turbine = first; turbine < farm.turbines(); turbine += Farm.ONE_IN) {
      appendRows(lines, turbine, second, lineEnd(second));
    }
  }

  private void appendRows(LineBuffer lines, int turbine, long second, byte[] lineEnd) {
    for (Table table : tables) {
      if (farm.hasRow(table, turbine, second)) {
        lines.append(lineStarts.get(table.index())).append(TURBINE_NAMES.get(turbine));
        long position = farm.position(table, turbine, second);
        for (Field field : table.fields()) {
          field.append(lines, position);
        }
        lines.append(lineEnd);
      }
    }
  }

  private byte[] lineEnd(long second) {
    return (" " + farm.timeMillis(second) + "000000\n").getBytes(UTF_8);
  }
}
