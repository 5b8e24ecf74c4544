package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A tenant whose turbines overheat and cool down, each at most once, while it changes its alert and
 * what that reads. None of those changes may resolve an alarm.
 */
final class AlarmTenant {
  private static final String DATABASE = "alarms";
  private static final String ALERT =
      "CREATE OR REPLACE ALERT hot EVERY '%d seconds' FOR '%d seconds' AS SELECT k, last(oil, time) FROM heat GROUP BY k HAVING last(oil, time) > %d";
  private static final List<List<String>> CHANGES =
      List.of(
          List.of("ALTER TABLE heat RENAME TO away", "ALTER TABLE away RENAME TO heat"),
          List.of("ALTER TABLE heat RENAME oil TO away", "ALTER TABLE heat RENAME away TO oil"),
          List.of("DROP TABLE heat", "UNDROP TABLE heat"),
          List.of("ALTER TABLE heat ADD extra BIGINT", "ALTER TABLE heat DROP extra"));

  /** The faults shift clocks by minutes, and a firing alarm ends a day ahead. */
  private static final long CLOCK_SLACK = Duration.ofHours(2).toNanos();

  private final World world;
  private final Invariant.Violations violations;
  private final TextClient client;
  private final Set<String> hot = new TreeSet<>();
  private final Set<String> firing = new TreeSet<>();
  private CompletableFuture<?> work = completedFuture(null);
  private int threshold = 80;
  private int turbines;
  private int rows;
  private int keys;

  AlarmTenant(
      World world, Invariant.Violations violations, SimulatedCluster cluster, TextClient client) {
    this.world = world;
    this.violations = violations;
    this.client = client;
    cluster.alertmanager.watch(this::hear);
  }

  private void hear(SimulatedAlertmanager.Alarm alarm) {
    String turbine = alarm.labels().get("k");
    if (turbine == null) {
      return;
    }
    if (alarm.endsAt() > world.wallNanos() + CLOCK_SLACK) {
      firing.add(turbine);
    } else {
      firing.remove(turbine);
      violations.check(Invariant.ALARMS_FOLLOW_ROWS, !hot.contains(turbine), alarm::toString);
    }
  }

  void create() {
    send("CREATE DATABASE alarms WITH (regions = 3)");
    send("CREATE TABLE heat (k TEXT, time TIMESTAMPTZ, oil BIGINT, PRIMARY KEY (k, time))");
    send(ALERT.formatted(1, 0, threshold));
  }

  boolean isIdle() {
    return work.isDone();
  }

  void changeIfIdle() {
    if (!isIdle()) {
      return;
    }
    switch (world.random().nextInt(10)) {
      case 0 -> {
        threshold--;
        send(ALERT.formatted(world.random().nextInt(1, 8), world.random().nextInt(4), threshold));
        // Only a gateway that has missed the new definition takes this one for cool.
        hot.stream().findFirst().ifPresent(turbine -> write(turbine, threshold + 1));
      }
      case 1 -> CHANGES.get(world.random().nextInt(CHANGES.size())).forEach(this::send);
      case 2, 3, 4 ->
          hot.stream()
              .filter(firing::contains)
              .findFirst()
              .ifPresent(turbine -> {
                hot.remove(turbine);
                write(turbine, 0);
              });
      default -> {
        String turbine = "t" + turbines++;
        hot.add(turbine);
        write(turbine, 90);
      }
    }
  }

  boolean isSettled() {
    return isIdle() && firing.equals(hot);
  }

  @Override
  public String toString() {
    return "hot: %s, firing: %s%s"
        .formatted(hot, firing, isIdle() ? "" : ", and a statement waits");
  }

  private void write(String turbine, int oil) {
    int time = ++rows;
    then(() -> client.write(DATABASE, "heat,k=%s oil=%di %d".formatted(turbine, oil, time)));
  }

  private void send(String statement) {
    String key = DATABASE + keys++;
    work = work.thenCompose(_ -> decide(statement, key));
  }

  /** The operator cancels procedures at random, and a statement is then sent anew. */
  private CompletableFuture<?> decide(String statement, String key) {
    return untilFinal(() -> client.sql(DATABASE, statement, key, () -> completedFuture(null)))
        .thenCompose(answer ->
            Set.of("40001", "57014").contains(answer.sqlState())
                ? decide(statement, key + "+").thenApply(_ -> answer)
                : completedFuture(checked(answer)));
  }

  private void then(Supplier<CompletableFuture<TextClient.Answer>> attempt) {
    work = work.thenCompose(_ -> untilFinal(attempt)).thenApply(this::checked);
  }

  private TextClient.Answer checked(TextClient.Answer answer) {
    violations.check(Invariant.RIGHT_OUTCOMES, answer.succeeded(), answer::toString);
    return answer;
  }

  private CompletableFuture<TextClient.Answer> untilFinal(
      Supplier<CompletableFuture<TextClient.Answer>> attempt) {
    return attempt
        .get()
        .thenCompose(answer -> {
          if (answer.isFinal()) {
            return completedFuture(answer);
          }
          CompletableFuture<Void> pause = new CompletableFuture<>();
          world.schedule(Duration.ofMillis(200), () -> pause.complete(null));
          return pause.thenCompose(_ -> untilFinal(attempt));
        });
  }
}
