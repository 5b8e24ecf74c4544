package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks race queries, writes and faults, and no client ever sees a part of one. */
final class BlocksTest {
  private static final String DATABASE = "south";
  private static final String COLUMNS =
      " (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))";
  private static final Duration DOWN_TIME = Duration.ofSeconds(2);

  /** Every value is the number of the latest block, but the last, which is that number's parity. */
  private static final String QUERY =
      """
      SELECT (SELECT min(n) FROM history), (SELECT max(n) FROM history), (SELECT count(*) / 8 - 1 FROM log),
             (SELECT min(n) FROM remade), (SELECT min(n) FROM reloaded), (SELECT max(n) FROM live WHERE farm = 'mark')\
      """;

  private Stage stage;
  private TextClient client;
  private final List<String> wrong = new ArrayList<>();
  private long known;
  private int answers;
  private int sent;
  private final Set<Long> acknowledged = new HashSet<>();
  private boolean racing;

  private static String block(long number) {
    return """
    ALTER TABLE live RENAME TO turning; ALTER TABLE spare RENAME TO live; ALTER TABLE turning RENAME TO spare;
    INSERT INTO history SELECT 'k' || i, %1$d FROM generate_series(1, 8) i;
    DELETE FROM history WHERE k LIKE 'only%%'; INSERT INTO history VALUES ('only%1$d', %1$d);
    INSERT INTO history (k, n) VALUES ('counted', 0) ON CONFLICT (k) DO UPDATE SET n = history.n + 1;
    ALTER TABLE log ADD COLUMN c%1$d BIGINT;
    INSERT INTO log (time, farm, c%1$d) SELECT to_timestamp(%1$d), 'f' || i, 1 FROM generate_series(1, 8) i;
    DROP TABLE IF EXISTS remade PURGE; CREATE TABLE remade (k TEXT PRIMARY KEY, n BIGINT);
    INSERT INTO remade SELECT * FROM history;
    TRUNCATE reloaded; INSERT INTO reloaded SELECT to_timestamp(0), k, n FROM remade
    """
        .formatted(number);
  }

  private void begin(long seed) {
    stage = new Stage(seed);
    stage.stopLoad();
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south WITH (regions = 2)");
    run("CREATE TABLE history (k TEXT PRIMARY KEY, n BIGINT) WITH (regions = 4)");
    List.of("live", "spare", "log", "reloaded")
        .forEach(table -> run("CREATE TABLE " + table + COLUMNS));
    run("INSERT INTO live VALUES (to_timestamp(0), 'mark', 1)");
    run("INSERT INTO spare VALUES (to_timestamp(0), 'mark', 0)");
    run(block(0));
    racing = true;
    race();
  }

  private void race() {
    if (!racing) {
      return;
    }
    long oldest = known;
    client.sql(DATABASE, QUERY).thenAccept(answer -> check(answer, oldest));
    long line = ++sent;
    client
        .write(DATABASE, "live,farm=f%d n=%di %2$d".formatted(line % 5, line))
        .thenAccept(answer -> {
          if (answer.succeeded()) {
            acknowledged.add(line);
          } else {
            noteUnlessTemporary(answer);
          }
        });
    boolean isChanging =
        stage.ledger().unfinished().stream().anyMatch(each -> each.tenant() != null);
    stage.world.schedule(
        Duration.ofMillis(stage.world.random().nextInt(1, isChanging ? 20 : 60)), this::race);
  }

  private void check(Answer answer, long oldest) {
    if (!answer.succeeded()) {
      noteUnlessTemporary(answer);
      return;
    }
    List<Object> row = answer.rows().rows().getFirst();
    long number = (Long) row.getFirst();
    if (number < oldest
        || !row.equals(List.of(number, number, number, number, number, number % 2))) {
      wrong.add(row + " after block " + oldest);
    }
    known = Math.max(known, number);
    answers++;
  }

  private void noteUnlessTemporary(Answer answer) {
    if (answer.status() != 503 && answer.status() != TextClient.NO_REPLY) {
      wrong.add(answer.error());
    }
  }

  private void end(long lastBlock) {
    racing = false;
    stage.world.runFor(Duration.ofSeconds(5));
    check(client.decide(DATABASE, QUERY), lastBlock);
    assertThat(wrong).isEmpty();
    assertThat(known).isEqualTo(lastBlock);
    assertThat(answers).isGreaterThan(10);
    assertThat(run("SELECT n FROM live UNION ALL SELECT n FROM spare").stream().map(List::getFirst))
        .containsAll(acknowledged);
    assertThat(
            stage.world.runUntil(
                () -> stage.state().catalog().stagedTables().isEmpty(), Duration.ofSeconds(70)))
        .isTrue();
    stage.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"await_marks", "commit", "store_rows", "publish"})
  void aBlockIsWholeWhateverStrikesItsStep(String step) {
    begin(step.hashCode());
    long number = 0;
    for (Runnable fault : faults()) {
      boolean[] struck = {false};
      // A commit shares its entry with the step before, unless it is held.
      boolean holds = step.equals("commit");
      if (holds) {
        stage.hold(step, true);
      }
      stage.atCommit(
          () -> stage.isAt("block", step) || (holds && stage.isAt("stage_table", step)),
          () -> {
            struck[0] = true;
            fault.run();
            if (holds) {
              var _ = stage.ask(new AdminRequest.HoldStep(step, null, false));
            }
          });
      run(block(++number));
      known = Math.max(known, number);
      assertThat(struck[0]).isTrue();
      stage.world.runFor(DOWN_TIME.plusSeconds(1));
    }
    end(number);
  }

  /** The test above strikes the first commit, which is that of a staged table. */
  @Test
  void aBlockIsWholeWhateverStrikesItsOwnCommit() {
    begin(5);
    long number = 0;
    for (Runnable fault : faults()) {
      boolean[] struck = {false};
      stage.hold("await_marks", true);
      stage.atCommit(
          () -> stage.isAt("block", "await_marks"),
          () ->
              stage
                  .ask(new AdminRequest.HoldStep("commit", null, true))
                  .thenCompose(
                      _ -> stage.ask(new AdminRequest.HoldStep("await_marks", null, false))));
      stage.atCommit(
          () -> stage.isAt("block", "commit"),
          () -> {
            struck[0] = true;
            fault.run();
            var _ = stage.ask(new AdminRequest.HoldStep("commit", null, false));
          });
      run(block(++number));
      known = Math.max(known, number);
      assertThat(struck[0]).isTrue();
      stage.world.runFor(DOWN_TIME.plusSeconds(1));
    }
    end(number);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void blocksAreWholeUnderFaultsAtRandomMoments(long seed) {
    begin(seed);
    List<Runnable> faults = faults();
    for (int number = 1; number <= 30; number++) {
      boolean isStruck = number % 6 == 0;
      if (isStruck) {
        Duration delay = Duration.ofNanos(stage.world.random().nextLong(150_000_000));
        stage.world.schedule(delay, faults.get(stage.world.random().nextInt(faults.size())));
      }
      run(block(number));
      known = Math.max(known, number);
      stage.world.runFor(isStruck ? DOWN_TIME.plusSeconds(1) : Duration.ZERO);
    }
    end(30);
  }

  @Test
  void aBlockThatFailsOrIsCancelledLeavesNoTrace() {
    begin(1);
    assertThat(client.decide(DATABASE, block(1) + "; DROP TABLE missing").status()).isEqualTo(404);
    stage.hold("await_marks", true);
    CompletableFuture<Answer> cancelled = client.sql(DATABASE, block(1));
    stage.until("the block waits", () -> stage.isAt("block", "await_marks"));
    stage.world.runFor(Duration.ofSeconds(1));
    stage.await(stage.ask(new AdminRequest.CancelProcedure(stage.running("block").id())));
    stage.hold("await_marks", false);

    assertThat(stage.await(cancelled).error()).contains("cancelled");
    end(0);
  }

  private List<Runnable> faults() {
    return List.of(
        () -> stage.killForAWhile(stage.leader(), DOWN_TIME),
        () -> stage.killForAWhile(ownerOfHistory(), DOWN_TIME),
        () -> pause(ownerOfHistory()),
        () -> pause(stage.leader()),
        () ->
            stage
                .cluster
                .machines(Role.GATEWAY)
                .forEach(gateway -> stage.killForAWhile(gateway, DOWN_TIME)));
  }

  private void pause(Machine machine) {
    machine.pause();
    stage.world.schedule(DOWN_TIME, machine::resume);
  }

  private Machine ownerOfHistory() {
    var catalog = stage.state().catalog();
    long id = catalog.findTable(catalog.database(DATABASE).id(), "history").id();
    return stage.owner(stage.state().regions().ofTable(id).getFirst());
  }

  private List<List<Object>> run(String statements) {
    Answer answer = client.decide(DATABASE, statements);
    assertThat(answer.error()).as(statements).isEmpty();
    return answer.rows().rows();
  }
}
