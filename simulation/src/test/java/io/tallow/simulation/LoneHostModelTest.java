package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Mixes outages and wrong clocks with changes of TTL, corrections, views and undone truncations.
 * The table must equal a model in which only a confirmed, right clock lets days pass (S24).
 */
final class LoneHostModelTest {
  @TempDir Path folders;

  @Test
  void rowsExpireByTheStoredTimeAlone() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-24"),
                seed -> new Run(seed).check(folders.resolve("seed" + seed))))
        .isEmpty();
  }

  private static final class Run extends LoneHost {
    private static final int STEPS = 20;

    private final Random random;
    private final Instant start;
    private final List<String> steps = new ArrayList<>();

    /** Each row's {@code n} is its day, counted from the start. Its time is half a day later. */
    private final TreeSet<Long> live = new TreeSet<>();

    /** The days whose rows have expired since the view was made, or null before that. */
    private Set<Long> onlyInView;

    private long ttlDays = 30;
    private long trueDay;
    private long clusterDay;
    private long clockError;
    private long everExpiredBefore = Long.MIN_VALUE;

    Run(long seed) {
      super(seed, seed % 3 == 0);
      random = new Random(seed);
      start = Instant.EPOCH.plusNanos(stage.world.wallNanos());
    }

    String check(Path folder) {
      var archive = StageArchive.start(stage, folder);
      run(tableWithTtl(ttlDays + " days"));
      write(-25, 0);
      if (stage.cluster.runsAlerts) {
        run("CREATE ALERT present EVERY '1 second' KEY (n) AS SELECT n FROM t");
      }
      for (int step = 0; step < STEPS; step++) {
        step();
        expire();
        assertThat(daysIn("t")).as("after %s", steps).isEqualTo(List.copyOf(live));
        assertThat(
                client
                    .untilDecided(() -> client.influxQl(DATABASE, "SELECT n FROM t"))
                    .rows()
                    .rows())
            .as("InfluxQL after %s", steps)
            .map(List::getLast)
            .isEqualTo(List.copyOf(live));
        if (stage.cluster.runsAlerts) {
          awaitAlarms(stage, client, live.stream().map(Object::toString).toList(), steps);
        }
        if (onlyInView != null) {
          Set<Long> buckets = new TreeSet<>(onlyInView);
          buckets.addAll(live);
          assertThat(daysIn("v")).as("the view after %s", steps).isEqualTo(List.copyOf(buckets));
        }
      }
      archive.awaitRound();
      var _ = stage.cluster.fetches().hold();
      archive.attach("copy", DATABASE, archive.latest(), Operation.Restore.Ttl.KEEP);
      for (String table : onlyInView == null ? List.of("t") : List.of("t", "v")) {
        assertThat(daysIn("copy." + table))
            .as("the archive after %s", steps)
            .isEqualTo(daysIn(table));
      }
      return steps.toString();
    }

    private void step() {
      switch (random.nextInt(11)) {
        case 0, 1 -> {
          trueDay += random.nextInt(8);
          clockError = anyError();
          restart(noteClock("restart"));
        }
        case 2 -> {
          clockError = anyError();
          shiftClock(noteClock("jump"));
        }
        case 3 -> {
          clockError = 0;
          shiftClock(noteClock("confirm"));
          confirmClock();
          clusterDay = trueDay;
          // Until the window ends, corrections also change the buckets of the rows that this hid.
          stage.world.runFor(Duration.ofSeconds(6));
        }
        case 4, 5 -> write(trueDay - random.nextInt(40), trueDay);
        case 6 -> changeTtl("", "");
        case 7 -> changeTtl("TRUNCATE t", "UNDROP TABLE t");
        case 8 -> {
          int rest = random.nextInt(4);
          String returning = random.nextBoolean() ? " RETURNING n" : "";
          send("DELETE FROM t WHERE (n + 400) % 4 = " + rest + returning);
          live.removeIf(day -> Math.floorMod(day, 4) == rest);
        }
        case 9 -> {
          if (onlyInView == null) {
            send(viewWithTtl("none"));
            onlyInView = new TreeSet<>();
          }
        }
        default -> {
          steps.add("upkeep");
          stage.world.runFor(Duration.ofSeconds(20));
          compact();
        }
      }
    }

    private long anyError() {
      return List.of(0, 0, 3, 365, -3, -365).get(random.nextInt(6));
    }

    private Duration noteClock(String what) {
      steps.add("%s on day %d, %+d".formatted(what, trueDay, clockError));
      return Duration.ofDays(trueDay + clockError);
    }

    private void changeTtl(String before, String after) {
      long wanted = random.nextInt(5, 60);
      // A time that stands still ends no window, so a shorter TTL would stay open to be taken back.
      ttlDays = trueDay + clockError < clusterDay + 1 && clockError != 0 ? ttlDays + 1 : wanted;
      send(before, "ALTER TABLE t SET (ttl = '" + ttlDays + " days')", after);
      stage.world.runFor(Duration.ofSeconds(20));
    }

    private void write(long first, long last) {
      long from = Math.max(first, onlyInView == null ? clusterDay - ttlDays : everExpiredBefore);
      send(
          "INSERT INTO t SELECT TIMESTAMPTZ '%s' + (24 * g + 12) * INTERVAL '1 hour', 'a', g FROM generate_series(%d, %d) g"
              .formatted(start, from, last));
      for (long day = from; day <= last; day++) {
        live.add(day);
      }
    }

    private void expire() {
      Set<Long> expired = live.headSet(clusterDay - ttlDays);
      if (onlyInView != null) {
        onlyInView.addAll(expired);
      }
      everExpiredBefore = Math.max(everExpiredBefore, clusterDay - ttlDays);
      expired.clear();
    }

    private void send(String... statements) {
      for (String statement : statements) {
        if (!statement.isEmpty()) {
          steps.add(statement);
          assertThat(errorOf(statement)).as("%s", steps).isEmpty();
        }
      }
    }

    private List<Long> daysIn(String from) {
      return rows("SELECT n::bigint FROM " + from + " ORDER BY 1").stream()
          .map(row -> (Long) row.getFirst())
          .collect(Collectors.toList());
    }
  }
}
