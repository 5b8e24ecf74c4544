package io.tallow.gateway.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.SeriesKey;
import io.tallow.wire.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UsualLinesTest {
  private static final List<String> TAGS =
      List.of(",k=a,j=b", ",k=a,j=b", ",k=a", ",j=a,k=b", ",k=a,k=b", ",k=a,v=b", "");
  private static final List<String> FIELDS =
      List.of(
          "v=1.5,n=2i",
          "v=1.5,n=2i",
          "v=1i,n=2i",
          "v=1",
          "n=3i,v=2",
          "v=1,n=2.5",
          "v=1,n=2i,fresh=1",
          "j=1",
          "v=1,n=");

  private final SimulatedGateway cluster = new SimulatedGateway();
  private final UsualLines usual = new UsualLines();

  @Test
  void whatEarlierRequestsSentChangesNoResult() {
    cluster.write("m,k=a,j=b v=0,n=0i 0");
    Random random = new Random(1);
    for (int request = 0; request < 3000; request++) {
      StringBuilder lines = new StringBuilder();
      for (int line = random.nextInt(3); line >= 0; line--) {
        lines.append("m" + pick(TAGS, random) + " " + pick(FIELDS, random) + " " + line + "\n");
      }

      assertThat(encode(lines.toString(), usual))
          .as("%s", lines)
          .isEqualTo(encode(lines.toString(), new UsualLines()));
    }
    assertThat(usual.of(cluster.coordinator.table("m"))).isNotNull();
  }

  @Test
  void aLineIsRememberedForOneVersionOfItsTable() {
    cluster.write("m v=0 0");
    encode("m v=1 1", usual);

    cluster.write("m w=0 0");

    assertThat(usual.of(cluster.coordinator.table("m"))).isNull();
  }

  @Test
  void aLineMeansTheSameWhateverCameBeforeIt() {
    cluster.write("m,k=a,j=b v=0,n=0i 0\nmm,j=a,k=b v=0 0");
    List<String> beginnings = List.of("m", "m", "m", "mm", "absent", "# m");
    List<String> tags =
        List.of(
            ",k=a",
            ",k=a",
            ",k=ab",
            ",k=a\\,",
            ",k=é",
            ",j=b",
            ",j=b",
            ",j=b\\ c",
            ",fresh=a",
            ",j=",
            "");
    Random random = new Random(1);

    for (int request = 0; request < 1000; request++) {
      StringBuilder lines = new StringBuilder();
      List<String> oneByOne = new ArrayList<>();
      for (int time = 0; time < 20; time++) {
        String line =
            pick(beginnings, random)
                + pick(tags, random)
                + pick(tags, random)
                + " "
                + pick(FIELDS, random)
                + " "
                + time
                + "\n";
        lines.append(line);
        oneByOne.addAll(rowsOf(line));
      }

      assertThat(rowsOf(lines.toString()))
          .as("%s", lines)
          .containsExactlyInAnyOrderElementsOf(oneByOne);
    }
  }

  /** The regions are cut within the keys of one first tag, and between two others. */
  private List<String> rowsOf(String lines) {
    DatabaseView north = cluster.router.mirror().current().database("north");
    long[] cuts =
        LongStream.of(
                SeriesKey.rangeOf("a").middle(), SeriesKey.rangeOf("ab").last(), 0, Long.MAX_VALUE)
            .sorted()
            .toArray();
    Map<String, TableView> tables = new HashMap<>();
    List<KeyRange> ranges =
        IntStream.range(0, cuts.length)
            .mapToObj(i -> new KeyRange(i == 0 ? Long.MIN_VALUE : cuts[i - 1] + 1, cuts[i]))
            .toList();
    north
        .tables()
        .forEach((name, table) ->
            tables.put(
                name,
                new TableView(
                    table.schema(),
                    ranges.stream()
                        .map(range ->
                            new Route(ranges.indexOf(range), table.schema().id(), range, 1, null))
                        .toList())));
    var plan = new WritePlan(new DatabaseView(north.database(), tables), 0, Map.of());
    plan.fill(LineEncoder.of(Body.copyOf(lines.getBytes(UTF_8)), Precision.NANOSECONDS));
    List<String> rows = new ArrayList<>();
    var row = new RowBuilder();
    for (RegionBatch batch : plan.batches()) {
      for (var reader = new RowBatchReader(batch.rows()); reader.next(); ) {

        reader.copyTo(row);
        assertThat(ranges.get((int) batch.regionId()).contains(row.key(reader.firstTagId())))
            .isTrue();
        rows.add(batch.tableId() + Arrays.toString(row.tagSet()) + reader.time());
      }
    }
    return rows;
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<Object> encode(String lines, UsualLines known) {
    WritePlan plan =
        new WritePlan(cluster.router.mirror().current().database("north"), 0, Map.of());
    plan.predictWith(known);
    plan.fill(LineEncoder.of(Body.copyOf(lines.getBytes(UTF_8)), Precision.NANOSECONDS));
    var batches =
        plan.batches().stream()
            .map(batch -> Arrays.toString(batch.rows()) + Arrays.toString(batch.use().ids()));
    return List.of(
        batches.toList(), plan.missing(), plan.refusals().describe(), plan.needsConfirmation());
  }
}
