package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Region;
import io.tallow.model.AlterAction;
import io.tallow.model.SchemaChange;
import io.tallow.model.version.VersionRange;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stops one statement at each of its steps, and runs another meanwhile. Once it kills an owner
 * instead. The two must end as some serial order would, also once the oldest row has expired, and
 * leave nothing stuck.
 *
 * <p>A seed picks the pair. With n {@link SampleDatabase#STATEMENTS}, any n² seeds in a row pick
 * all pairs.
 */
final class StatementPairsTest {
  private static final Duration STOP = Duration.ofMillis(400);
  private static final int PAUSES = 4;
  private static final Duration TIME_FOR_HEIRS = Duration.ofSeconds(2);

  /** A statement may fail in this way beside any other, if it leaves no trace. */
  private static final Pattern CONFLICT =
      Pattern.compile("could not serialize|changed while the view was being made");

  @TempDir Path folders;

  @Test
  void aPairEndsAsSomeSerialOrderWould() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-106"),
                seed -> new Pair(seed, true).check(folders.resolve("seed" + seed))))
        .isEmpty();
  }

  @Test
  void soDoesAPairBeforeTheNewestVersionIsOn() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("107-159"), seed -> new Pair(seed, false).check(null)))
        .isEmpty();
  }

  @Test
  void openHeirsTakeOverWhenAnOwnerIsKilled() {
    Pair pair = new Pair(1, true);
    pair.check(null);
    assertThat(pair.takeovers).isPositive();
  }

  @Test
  void theStatementsMakeEveryKindOfChange() {
    Pair pair = new Pair(1, true);
    // The first changes nothing, and the leader sends itself the second.
    Set<Class<?>> seen =
        new HashSet<>(Set.of(SchemaChange.Refusal.class, AlterAction.ForgetExpired.class));
    pair.stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof CoordinatorRequest.ChangeSchema asked) {
            note(asked.change(), seen);
          }
        });
    for (String statement : SampleDatabase.STATEMENTS) {
      Answer answer = pair.stage.await(pair.newDatabase().send(pair.first.client(), statement));
      assertThat(answer.succeeded())
          .as("%s: %s", statement, answer)
          .isEqualTo(!statement.equals("UNDROP TABLE t"));
    }
    assertThat(seen)
        .contains(SchemaChange.class.getPermittedSubclasses())
        .contains(AlterAction.class.getPermittedSubclasses());
  }

  private static void note(SchemaChange change, Set<Class<?>> seen) {
    seen.add(change.getClass());
    seen.addAll(List.of(change.getClass().getInterfaces()));
    switch (change) {
      case SchemaChange.Block block -> block.changes().forEach(each -> note(each, seen));
      case SchemaChange.AlterTable alter ->
          alter.actions().forEach(each -> seen.add(each.getClass()));
      default -> {}
    }
  }

  private record Sender(String name, String statement, TextClient client) {}

  /** What the statements that succeeded returned, and what the database then holds. */
  private record Outcome(List<String> replies, List<String> contents, List<String> afterExpiry) {
    List<String> beyond(Outcome other) {
      List<String> lines = lines();
      other.lines().forEach(lines::remove);
      return lines;
    }

    private List<String> lines() {
      List<String> lines = new ArrayList<>(replies);
      lines.addAll(contents);
      afterExpiry.forEach(line -> lines.add("later " + line));
      return lines;
    }
  }

  private static final class Pair {
    final Stage stage;
    final Sender first;
    private final Sender second;
    private final Machine firstGateway;

    private final List<Outcome> serial = new ArrayList<>();
    private final List<Outcome> alone = new ArrayList<>();
    private int databases;
    private long takeovers;
    private StageArchive archive;

    Pair(long seed, boolean isAtNewestVersion) {

      stage =
          new Stage(
              seed,
              null,
              cluster -> {
                if (!isAtNewestVersion) {
                  cluster
                      .machines(Role.COORDINATOR)
                      .forEach(each -> cluster.install(each, new VersionRange(5, 5)));
                }
              });
      if (!isAtNewestVersion) {
        stage
            .cluster
            .machines(Role.COORDINATOR)
            .forEach(each -> stage.cluster.restartAs(each, VersionRange.OF_THIS_BUILD));
      }
      stage.stopLoad();
      int count = SampleDatabase.STATEMENTS.size();
      List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
      firstGateway = gateways.getFirst();
      first = sender("first", seed % count, firstGateway);
      second = sender("second", (seed / count + 7 * seed) % count, gateways.getLast());
    }

    private Sender sender(String name, long statement, Machine gateway) {
      return new Sender(
          name,
          SampleDatabase.STATEMENTS.get((int) statement),
          new TextClient(stage.world, stage.cluster, gateway));
    }

    SampleDatabase newDatabase() {
      SampleDatabase database =
          new SampleDatabase(stage.world, first.client(), "database" + databases++);
      awaitQuiet();
      return database;
    }

    /** With a folder, the last race is also archived and restored. */
    int check(Path folder) {
      SampleDatabase trial = newDatabase();
      var earlier = new HashSet<>(stage.ledger().results());
      long start = stage.world.nanoTime();
      stage.await(trial.send(first.client(), first.statement()));
      long nanos = stage.world.nanoTime() - start;
      awaitQuiet();
      Set<String> steps = new LinkedHashSet<>();
      stage.ledger().results().stream()
          .filter(result -> !earlier.contains(result))
          .forEach(result -> result.history().forEach(step -> steps.add(step.step())));
      drop(trial);

      serial.addAll(List.of(inTurn(first, second), inTurn(second, first)));
      for (List<Sender> order : List.of(List.of(first, second), List.of(second, first))) {
        // A line's new column is a change of its own, so the other statement can come after it.
        if (order.getLast().statement().equals(SampleDatabase.LINE_WITH_NEW_FIELD)) {
          SampleDatabase database = newDatabase();
          stage.await(database.send(first.client(), "ALTER TABLE t ADD extra TEXT"));
          serial.add(inTurn(database, order.getFirst(), order.getLast()));
        }
      }
      for (String step : steps) {
        race("at " + step, send -> stopAt(step, send));
      }
      Duration beforeKill = Duration.ofNanos((long) (nanos * stage.world.random().nextDouble()));
      race("with an owner killed after " + beforeKill, send -> killOwnerAfter(beforeKill, send));
      for (int i = 0; i < PAUSES; i++) {
        if (folder != null && i == PAUSES - 1) {
          archive = StageArchive.start(stage, folder);
        }
        Duration after =
            Duration.ofNanos((long) (nanos * (i + stage.world.random().nextDouble()) / PAUSES));
        race("with its gateway paused after " + after, send -> pauseAfter(after, send));
      }
      return databases;
    }

    /** A step that cannot be held is only met. Returns what lets the statement go on. */
    private Runnable stopAt(String step, Runnable send) {
      hold(step, true);
      send.run();
      stage.world.runUntil(
          () ->
              stage.ledger().unfinished().stream()
                  .anyMatch(each -> each.step().name().equals(step)),
          STOP);
      return () -> hold(step, false);
    }

    private void hold(String step, boolean held) {
      stage.await(stage.ask(new AdminRequest.HoldStep(step, null, held)).exceptionally(_ -> null));
    }

    private Runnable pauseAfter(Duration time, Runnable send) {
      send.run();
      stage.world.runFor(time);
      firstGateway.pause();
      return firstGateway::resume;
    }

    /** Open heirs take its regions over, with whatever the statement has done to them so far. */
    private Runnable killOwnerAfter(Duration time, Runnable send) {
      Catalog catalog = stage.state().catalog();
      long database = catalog.database("database" + (databases - 1)).id();
      List<Region> regions =
          stage.state().regions().all().stream()
              .filter(region -> region.databaseId() == database && !region.hidden())
              .toList();
      stage.world.runFor(TIME_FOR_HEIRS);
      Machine owner = stage.owner(regions.get(stage.world.random().nextInt(regions.size())));
      long takeoversBefore = stage.cluster.takeovers();
      send.run();
      stage.world.runFor(time);
      stage.killForAWhile(owner, Duration.ofSeconds(1));
      return () ->
          stage.world.schedule(
              STOP, () -> takeovers += stage.cluster.takeovers() - takeoversBefore);
    }

    private void race(String where, Function<Runnable, Runnable> stop) {
      SampleDatabase database = newDatabase();
      CompletableFuture<Answer> one = new CompletableFuture<>();
      Runnable goOn =
          stop.apply(
              () -> database.send(first.client(), first.statement()).thenAccept(one::complete));
      CompletableFuture<Answer> other = database.send(second.client(), second.statement());
      stage.world.runUntil(other::isDone, STOP);
      goOn.run();
      String what = "«%s» %s, beside «%s»".formatted(first.statement(), where, second.statement());
      stage.until(what + " ends", () -> one.isDone() && other.isDone());

      List<Answer> answers = List.of(one.join(), other.join());
      assertThat(answers).as(what).noneMatch(answer -> answer.status() == 500);
      Outcome outcome = outcome(database, List.of(first, second), answers);
      List<Outcome> allowed = new ArrayList<>(serial);
      if (answers.stream().anyMatch(answer -> CONFLICT.matcher(answer.error()).find())) {
        if (alone.isEmpty()) {
          alone.addAll(List.of(inTurn(first), inTurn(second)));
        }
        allowed.addAll(alone);
      }
      assertThat(allowed.contains(outcome))
          .withFailMessage(() ->
              "%s gave %s. Against each serial order: %s"
                  .formatted(
                      what,
                      answers.stream()
                          .map(answer -> answer.status() + " " + answer.error())
                          .toList(),
                      allowed.stream()
                          .map(each ->
                              "\n  has " + outcome.beyond(each) + ", lacks " + each.beyond(outcome))
                          .toList()))
          .isTrue();
    }

    private Outcome inTurn(Sender... senders) {
      return inTurn(newDatabase(), senders);
    }

    private Outcome inTurn(SampleDatabase database, Sender... senders) {
      List<Answer> answers = new ArrayList<>();
      for (Sender sender : senders) {
        answers.add(stage.await(database.send(sender.client(), sender.statement())));
        stage.world.runFor(Duration.ofSeconds(1));
      }
      return outcome(database, List.of(senders), answers);
    }

    private Outcome outcome(SampleDatabase database, List<Sender> senders, List<Answer> answers) {
      List<String> replies = new ArrayList<>();
      for (int i = 0; i < answers.size(); i++) {
        if (answers.get(i).succeeded()) {
          replies.add(
              senders.get(i).name()
                  + " returned "
                  + answers.get(i).rows().rows().stream().map(List::toString).sorted().toList());
        }
      }
      List<String> contents = database.contents(second.client());
      stage.world.runFor(SampleDatabase.LIFE_OF_OLD_ROW.plusSeconds(1));
      stage.settle();
      var outcome =
          new Outcome(
              replies.stream().sorted().toList(), contents, database.contents(first.client()));
      if (archive != null && !outcome.afterExpiry().isEmpty()) {
        CompletableFuture<Void> fetches = stage.cluster.fetches().hold();
        archive.attach("copy", database.name(), archive.moment(), Operation.Restore.Ttl.KEEP);
        SampleDatabase copy = database.restoredAs("copy");
        assertThat(copy.contents(first.client()))
            .as("the archive of %s", senders)
            .isEqualTo(outcome.afterExpiry());
        drop(copy);
        fetches.complete(null);
        archive.awaitFetches();
      }
      drop(database);
      return outcome;
    }

    private void drop(SampleDatabase database) {
      assertThat(stage.await(database.send(first.client(), "DROP DATABASE IF EXISTS $db")).error())
          .isEmpty();
    }

    private void awaitQuiet() {
      stage.until("no procedure is left", () -> stage.ledger().unfinished().isEmpty());
    }
  }
}
