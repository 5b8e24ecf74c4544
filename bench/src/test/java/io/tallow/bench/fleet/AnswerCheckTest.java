package io.tallow.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.fleet.TotalsQuery.Grouping;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The checks accept answers computed naively from the text that was sent, and no others. */
class AnswerCheckTest {
  private static final long ORIGIN = 1_767_225_617;
  private static final long ACKNOWLEDGED = ORIGIN + 500;
  private static final long SENT = ACKNOWLEDGED + 5;
  private static final Fleet FLEET = Fleet.of(7, 0.004, 28, "test");
  private static final Farm FARM = new Farm(1, "farm0001", FLEET.tenants().getFirst(), 70, 7);
  private static final Window WINDOW = new Window(ORIGIN + 33, SENT + 10);
  private static final List<Delivery> DELIVERY = List.of(new Delivery(FARM, ACKNOWLEDGED, SENT));

  private record Sample(String turbine, long millis, double value) {}

  @Test
  void acceptsAnyMixOfRowsInFlight() throws IOException {
    for (Table table : FLEET.tables()) {
      for (long stored : List.of(ACKNOWLEDGED, ACKNOWLEDGED + 2, SENT)) {
        List<Sample> samples = samples(table, stored);
        for (Query query : queries(table)) {
          query.check(answer(query, samples), DELIVERY);
        }
      }
    }
  }

  @Test
  void refusesALostBatchAndABatchNeverSent() {
    Table table = FLEET.tables().getFirst();
    for (long stored : List.of(ACKNOWLEDGED - 2, SENT + 2)) {
      List<Sample> samples = samples(table, stored);
      queries(table).forEach(query -> assertWrong(query, answer(query, samples)));
    }
  }

  @Test
  void refusesOneLostOrChangedSample() {
    Table table = FLEET.tables().getFirst();
    List<Sample> samples = samples(table, ACKNOWLEDGED);
    Sample newest =
        samples.stream()
            .filter(sample -> sample.turbine().equals("t000"))
            .max(Comparator.comparingLong(Sample::millis))
            .orElseThrow();
    var lost = new ArrayList<>(samples);
    lost.remove(newest);
    var changed = new ArrayList<>(lost);
    changed.add(new Sample("t000", newest.millis(), newest.value() + 0.1));
    for (Query query : queries(table)) {
      assertWrong(query, answer(query, lost));
      assertWrong(query, answer(query, changed));
    }
  }

  @Test
  void refusesAMissingOrRepeatedRow() {
    Table table = FLEET.tables().getFirst();
    List<Sample> samples = samples(table, ACKNOWLEDGED);
    for (Query query : queries(table)) {
      List<List<Object>> rows = answer(query, samples).rows();
      assertWrong(query, new Rows(null, rows.subList(1, rows.size())));
      var repeated = new ArrayList<>(rows);
      repeated.add(rows.getLast());
      assertWrong(query, new Rows(null, repeated));
    }
  }

  @Test
  void scaleOneIsTheReferenceLoad() {
    Fleet fleet = Fleet.of(1, 1, Fleet.REFERENCE_REGIONS, "fleet");
    assertThat(fleet.turbines()).isEqualTo(60_000);
    assertThat(fleet.series()).isEqualTo(14_100_000);
    assertThat(fleet.samplesPerSecond()).isCloseTo(2e6, within(1.0));
    assertThat(fleet.farms()).extracting(Farm::turbines).contains(1, Farm.MOST_TURBINES);
    assertThat(fleet.regions()).isCloseTo(6_000, within(7));
    assertThat(fleet.tenants().getFirst().farms()).isCloseTo(300, within(1));
  }

  private static void assertWrong(Query query, Rows answer) {
    assertThatThrownBy(() -> query.check(answer, DELIVERY), query.sql())
        .isInstanceOf(WrongAnswerException.class);
  }

  private static List<Query> queries(Table table) {
    return List.of(
        new RawQuery(table, List.of(table.headline()), FARM, 0, WINDOW),
        new LatestQuery(table, List.of(table.headline()), FARM, WINDOW),
        new TotalsQuery(table, FARM, TotalsQuery.ALL, Grouping.BY_TURBINE, 60, WINDOW),
        new TotalsQuery(table, null, TotalsQuery.ALL, Grouping.BY_FARM, 300, WINDOW),
        new TotalsQuery(table, null, 0, Grouping.BY_FARM, 3600, WINDOW));
  }

  /** The headline field in the window, parsed from the batches up to the given one. */
  private static List<Sample> samples(Table table, long lastBatch) {
    var lines = new LineBuffer();
    var batches = new Batches(FARM, FLEET.tables(), ORIGIN);
    LongStream.rangeClosed(ORIGIN, lastBatch).forEach(batch -> batches.append(lines, batch));
    return new String(lines.toBytes(), UTF_8)
        .lines()
        .filter(line -> line.startsWith(table.name() + ","))
        .map(line -> line.split("[ ,=]", 8))
        .map(parts ->
            new Sample(
                parts[4],
                Long.parseLong(parts[7].substring(parts[7].length() - 19)) / 1_000_000,
                Double.parseDouble(parts[6].replace("i", ""))))
        .filter(sample -> WINDOW.contains(sample.millis() / 1000))
        .distinct()
        .toList();
  }

  private static Rows answer(Query query, List<Sample> samples) {
    List<Sample> sorted =
        samples.stream().sorted(Comparator.comparingLong(Sample::millis)).toList();
    Map<Object, List<Object>> rows = new LinkedHashMap<>();
    Map<Object, DoubleSummaryStatistics> totals = new HashMap<>();
    for (Sample sample : sorted) {
      String time = Instant.ofEpochMilli(sample.millis()).toString();
      boolean first = sample.turbine().equals("t000");
      if (query instanceof RawQuery && first) {
        rows.put(time, List.of(time, sample.value()));
      } else if (query instanceof LatestQuery) {
        rows.put(sample.turbine(), List.of(sample.turbine(), time, sample.value()));
      } else if (query instanceof TotalsQuery asked && (first || asked.turbine() != 0)) {
        String group = asked.grouping() == Grouping.BY_FARM ? FARM.name() : sample.turbine();
        long second = sample.millis() / 1000;
        String bin = Instant.ofEpochSecond(second - second % asked.interval()).toString();
        var total = totals.computeIfAbsent(group + bin, _ -> new DoubleSummaryStatistics());
        total.accept(sample.value());
        rows.put(group + bin, List.of(group, bin, total.getCount(), total.getAverage()));
      }
    }
    return new Rows(null, List.copyOf(rows.values()));
  }
}
