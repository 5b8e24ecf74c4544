package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Row;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a ledger table's numbered rows look in line protocol and SQL. Every value encodes the id of
 * the write that stored it, so an answer tells which writes it reflects.
 */
final class LedgerFormat {
  static final int DEVICES = 4;
  static final long TICK = RunClock.SECOND / 10;
  static final String COLUMNS =
      "time TIMESTAMP, farm TEXT, device TEXT, serial BIGINT, level DOUBLE PRECISION, note TEXT,"
          + " PRIMARY KEY (farm, device, time)";

  // Beyond a double's 53 bits, so that a value that passed through one is noticed.
  private static final long SERIAL_BASE = 1L << 60;

  private final long origin = RunClock.now() / RunClock.SECOND * RunClock.SECOND;

  /** The first row of the tick that holds this time. */
  int rowAt(long time) {
    return (int) Math.max(0, (time - origin) / TICK) * DEVICES;
  }

  void appendLine(
      StringBuilder out, String table, int farm, int row, List<Integer> fields, long id) {
    out.append(table).append(",farm=f").append(farm).append(",device=d").append(row % DEVICES);
    char separator = ' ';
    for (int field : fields) {
      out.append(separator);
      separator = ',';
      switch (field) {
        case 0 -> out.append("serial=").append(SERIAL_BASE + id).append('i');
        case 1 -> out.append("level=").append(level(id));
        default -> out.append("note=\"w").append(id).append('"');
      }
    }
    out.append(' ').append(time(row) * 1000).append('\n');
  }

  /** Both forms give the same rows, one by a plain scan and one through the aggregates. */
  String query(String table, int farm, int fromRow, int toRow, boolean aggregated) {
    String filter =
        " FROM %s WHERE time >= '%s' AND time < '%s'%s"
            .formatted(
                table,
                RunClock.instant(time(fromRow)),
                RunClock.instant(time(toRow)),
                farm == Read.ALL_FARMS ? "" : " AND farm = 'f" + farm + "'");
    return aggregated
        ? "SELECT date_bin(INTERVAL '100 milliseconds', time), farm, device, max(serial),"
            + (" sum(level), last(note, time)" + filter + " GROUP BY 1, 2, 3")
        : "SELECT time, farm, device, serial, level, note" + filter;
  }

  Map<Integer, List<Row>> decode(Rows answer) {
    var rowsByFarm = new HashMap<Integer, List<Row>>();
    for (int index = 0; index < answer.size(); index++) {
      long offset = RunClock.micros(answer.time(index, 0)) - origin;
      int row =
          offset % TICK == 0 ? (int) (offset / TICK) * DEVICES + number(answer, index, 2) : -1;
      List<Long> writes =
          List.of(
              fromSerial(answer.cell(index, 3)),
              fromLevel(answer.cell(index, 4)),
              fromNote(answer.cell(index, 5)));
      rowsByFarm
          .computeIfAbsent(number(answer, index, 1), _ -> new ArrayList<>())
          .add(new Row(row, writes));
    }
    return rowsByFarm;
  }

  /** The number in a tag such as "f17". */
  static int number(Rows answer, int row, int column) {
    return Integer.parseInt(answer.text(row, column).substring(1));
  }

  private long time(int row) {
    return origin + (row / DEVICES) * TICK;
  }

  /** Mostly not a short decimal, so that a codec that is not bit-exact is noticed. */
  private static double level(long id) {
    return id * 0.1;
  }

  private static long fromSerial(@Nullable Object cell) {
    return switch (cell) {
      case null -> Row.NULL;
      case Long serial when serial > SERIAL_BASE -> serial - SERIAL_BASE;
      default -> Row.GARBLED;
    };
  }

  private static long fromLevel(@Nullable Object cell) {
    if (cell instanceof Number number) {
      long id = Math.round(number.doubleValue() * 10);
      return id > 0 && level(id) == number.doubleValue() ? id : Row.GARBLED;
    }
    return cell == null ? Row.NULL : Row.GARBLED;
  }

  private static long fromNote(@Nullable Object cell) {
    return switch (cell) {
      case null -> Row.NULL;
      case String note when note.matches("w[1-9][0-9]{0,15}") -> Long.parseLong(note.substring(1));
      default -> Row.GARBLED;
    };
  }
}
