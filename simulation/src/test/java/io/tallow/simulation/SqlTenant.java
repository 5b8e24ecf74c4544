package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.simulation.SqlModel.Statement;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A tenant that sends random statements, one at a time, and checks all outcomes and answers against
 * its {@link SqlModel}. It repeats each statement under an idempotency key until it has an outcome.
 */
final class SqlTenant {
  private static final Logger logger = LoggerFactory.getLogger(SqlTenant.class);
  private static final Set<String> CALLED_OFF = Set.of("40001", "57014");
  private static final Set<String> VIOLATIONS = Set.of("23502", "23505");
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  /** A write that got no reply can land for this long. */
  private static final Duration LATE_WRITES = Duration.ofSeconds(4);

  private final World world;
  private final Invariant.Violations violations;
  private final TextClient client;
  private final String database;

  /** Each state that the database has had, or would have had if a statement had succeeded. */
  private final List<SqlModel> states = new ArrayList<>();

  /** The statements that have succeeded, after one that stands for the empty database. */
  private final List<Statement> history = new ArrayList<>();

  private final List<Long> answeredAt = new ArrayList<>();

  private int settled;
  private CompletableFuture<?> work = completedFuture(null);
  private String latest = "";
  private int keys;
  private int successes;
  private int readings;

  SqlTenant(World world, Invariant.Violations violations, TextClient client, String database) {
    this.world = world;
    this.violations = violations;
    this.client = client;
    this.database = database;
    states.add(new SqlModel(world.random()));
    history.add(new Statement("", false, states.getFirst()));
  }

  void createTables() {
    begin(
        decide("CREATE DATABASE %s WITH (regions = 2)".formatted(database))
            .thenCompose(_ -> decide(SqlModel.TABLES))
            .thenCompose(_ -> readAll()));
  }

  boolean isIdle() {
    return work.isDone();
  }

  String database() {
    return database;
  }

  List<Statement> history() {
    return history;
  }

  /** The place in the history of the last statement that had been answered by then. */
  int placeAt(long nanoTime) {
    return (int) answeredAt.stream().takeWhile(time -> time < nanoTime).count();
  }

  int successes() {
    return successes;
  }

  void changeIfIdle() {
    if (isIdle()) {
      Statement statement = states.get(settled).draw();
      logger.info("{} sends {}", database, statement.text());
      states.add(statement.after());
      var outcome =
          statement.isLines()
              ? untilDecided(statement.text(), () -> client.write(database, statement.text()))
              : decide(statement.text());
      begin(outcome.thenAccept(answer -> settle(statement, answer)).thenCompose(_ -> readAll()));
    }
  }

  /** Reads once, beside whatever statement is running. */
  void glance() {
    List<String> queries = List.copyOf(states.get(settled).answers().keySet());
    watch(read(queries.get(world.random().nextInt(queries.size()))));
  }

  /** The tenant is idle again once every query has had its answer. */
  void audit() {
    begin(work.thenCompose(_ -> readAll()));
  }

  @Override
  public String toString() {
    return database + (isIdle() ? " is idle" : " waits after " + latest);
  }

  private void begin(CompletableFuture<?> next) {
    work = next;
    watch(next);
  }

  private void watch(CompletableFuture<?> future) {
    future.whenComplete((_, bug) ->
        violations.check(Invariant.NO_INTERNAL_ERRORS, bug == null, () -> database + ": " + bug));
  }

  private void settle(Statement statement, Answer answer) {
    logger.info("{} gets {} {}", database, answer.status(), answer.error());
    boolean isRight =
        CALLED_OFF.contains(answer.sqlState())
            || (statement.breaksAConstraint()
                ? VIOLATIONS.contains(answer.sqlState())
                : answer.succeeded());
    violations.check(
        Invariant.RIGHT_OUTCOMES,
        isRight,
        () -> "%s: %s got %s".formatted(database, statement.text(), answer));
    states.add(answer.succeeded() ? statement.after() : states.get(settled));
    settled = states.size() - 1;
    if (answer.succeeded()) {
      history.add(statement);
      answeredAt.add(world.nanoTime());
    }
    successes += answer.succeeded() ? 1 : 0;
  }

  private CompletableFuture<?> readAll() {
    return CompletableFuture.allOf(
        states.get(settled).answersAtRest().keySet().stream()
            .map(query -> untilDecided(query, () -> read(query)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Answer> read(String query) {
    int first = settled;
    List<String> others = SqlModel.READINGS_AS_SERIES;
    int turn = query.equals(SqlModel.READINGS) ? readings++ % (2 * others.size()) : 0;
    return (turn % 2 == 0
            ? client.sql(database, query)
            : client.influxQl(database, others.get(turn / 2)))
        .thenApply(answer -> {
          if (answer.isFinal()) {
            check(query, answer, states.subList(first, states.size()));
          }
          return answer;
        });
  }

  /** A query is no snapshot across regions, so each row may come from any state during it. */
  private void check(String query, Answer answer, List<SqlModel> during) {
    var allowed = during.stream().map(state -> state.answersAtRest().get(query)).toList();
    if (!answer.succeeded()) {
      violations.check(
          Invariant.RIGHT_OUTCOMES,
          (allowed.contains(null) && answer.status() / 100 == 4)
              || (query.contains("max_gap") && answer.error().contains("a later cluster version")),
          () -> "%s: %s got %s".formatted(database, query, answer));
      return;
    }
    Map<List<Object>, Object> found = new HashMap<>();
    for (List<Object> row : answer.rows().rows()) {
      violations.check(
          Invariant.NOTHING_IS_INVENTED,
          found.put(row.subList(0, row.size() - 1), row.getLast()) == null,
          () -> "%s: %s repeats %s".formatted(database, query, row));
    }
    var tables = allowed.stream().filter(Objects::nonNull).toList();
    Set<List<Object>> rowKeys = new HashSet<>(found.keySet());
    tables.forEach(table -> rowKeys.addAll(table.keySet()));
    for (List<Object> key : rowKeys) {
      List<?> values = tables.stream().map(table -> table.get(key)).toList();
      violations.check(
          Invariant.STATEMENTS_TAKE_EFFECT_ONCE,
          values.contains(found.get(key)),
          () ->
              "%s: %s has %s for %s, and not one of %s"
                  .formatted(database, query, found.get(key), key, values));
    }
  }

  private CompletableFuture<Answer> decide(String statement) {
    String key = database + keys++;
    return untilDecided(
        statement, () -> client.sql(database, statement, key, () -> completedFuture(null)));
  }

  private CompletableFuture<Answer> untilDecided(
      String text, Supplier<CompletableFuture<Answer>> attempt) {
    return attempt
        .get()
        .thenCompose(answer -> {
          if (answer.isFinal()) {
            return completedFuture(answer);
          }
          latest = text + ": " + answer.error();
          logger.info("{} repeats {}", database, latest);
          CompletableFuture<Void> pause = new CompletableFuture<>();
          world.schedule(
              answer.status() == TextClient.NO_REPLY ? LATE_WRITES : RETRY_PAUSE,
              () -> pause.complete(null));
          return pause.thenCompose(_ -> untilDecided(text, attempt));
        });
  }
}
