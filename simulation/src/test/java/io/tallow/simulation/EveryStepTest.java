package io.tallow.simulation;

import static io.tallow.simulation.Stage.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Region;
import io.tallow.model.AlterAction;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.model.TtlOrigin;
import io.tallow.model.View;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.procedure.Status;
import io.tallow.procedure.StepStart;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Strikes every procedure at every step, in every way, under checked writes and queries. */
final class EveryStepTest {
  private static final Duration DOWN_TIME = Duration.ofSeconds(4);

  enum Fault {
    CRASH_LEADER,
    KILL_OWNER,
    PAUSE_OWNER,
    KILL_OTHER_NODE,
    CANCEL
  }

  /** Each change, with its steps and the sign that it took effect. */
  enum Ddl {
    CREATE_DATABASE(
        new SchemaChange.CreateDatabase("south", Database.Options.DEFAULT, false),
        "plan",
        stage -> stage.state().catalog().findDatabase("south") != null),
    ALTER_DATABASE(
        new SchemaChange.AlterDatabase(
            DATABASE,
            new Database.OptionChanges(false, null, null, null, null, null, null, null, null)),
        "plan",
        stage -> !stage.state().catalog().database(DATABASE).options().autoCreate()),
    LIMIT_DATABASE(
        new SchemaChange.AlterDatabase(
            DATABASE,
            new Database.OptionChanges(null, null, null, 1000L, null, null, null, null, null)),
        "plan await_marks commit publish",
        stage -> stage.state().catalog().database(DATABASE).options().maxSeries() == 1000),
    RAISE_TTL(
        ttlOfDatabase(2),
        "plan await_marks commit publish",
        stage -> stage.schema("fleet").ttlNanos() == TimeUnit.DAYS.toNanos(2)),
    DROP_DATABASE(
        new SchemaChange.DropDatabase(DATABASE, false),
        "plan await_marks commit",
        stage -> stage.state().regions().all().isEmpty()),
    CREATE_TABLE(
        Stage.createTable("new", 4),
        "plan await_regions commit",
        stage -> stage.schema("new") != null),
    ENSURE_COLUMN(
        new SchemaChange.EnsureTable(DATABASE, "fleet", List.of(Stage.field("pitch"))),
        "plan await_marks commit publish",
        stage -> stage.schema("fleet").column("pitch") != null),
    ALTER_TABLE(
        Stage.alter(
            new AlterAction.AddColumn(Stage.field("pitch"), false),
            new AlterAction.DropColumn("status", false)),
        "plan await_marks commit publish",
        stage -> stage.schema("fleet").version() == 2),
    RENAME_TABLE(
        Stage.alter(new AlterAction.RenameTable("renamed")),
        "plan await_marks commit publish",
        stage -> stage.schema("fleet") == null && stage.schema("renamed") != null),
    TRUNCATE_TABLE(
        new SchemaChange.TruncateTable(DATABASE, "fleet"),
        "plan await_marks commit publish",
        stage -> stage.state().catalog().table(stage.schema("fleet").id()).truncations() == 1),
    CREATE_VIEW(view("first", false), "plan", stage -> stage.schema("v") != null),
    REPLACE_VIEW(
        view("second", true),
        "plan await_marks commit publish",
        stage -> stage.schema("v").view().query().equals("second")),
    DROP_VIEW(
        new SchemaChange.DropView(DATABASE, "v", false, false),
        "plan await_marks commit publish",
        stage -> stage.schema("v") == null),
    DROP_TABLE(
        new SchemaChange.DropTable(DATABASE, "fleet", false),
        "plan await_marks commit",
        stage -> stage.schema("fleet") == null);

    @SuppressWarnings("ImmutableEnumChecker")
    final SchemaChange change;

    final String steps;

    @SuppressWarnings("ImmutableEnumChecker")
    final Predicate<Stage> applied;

    Ddl(SchemaChange change, String steps, Predicate<Stage> applied) {
      this.change = change;
      this.steps = steps;
      this.applied = applied;
    }

    Stage stage(long seed) {
      Stage stage = new Stage(seed);
      if (this == REPLACE_VIEW || this == DROP_VIEW) {
        stage.await(stage.change(CREATE_VIEW.change));
      }
      if (this == RAISE_TTL) {
        stage.await(stage.change(ttlOfDatabase(1)));
        var inherit = new AlterAction.SetTtl(TimeUnit.DAYS.toNanos(1), TtlOrigin.DATABASE);
        stage.await(stage.change(Stage.alter(inherit)));
      }
      return stage;
    }

    private static SchemaChange ttlOfDatabase(int days) {
      long ttl = TimeUnit.DAYS.toNanos(days);
      return new SchemaChange.AlterDatabase(
          DATABASE,
          new Database.OptionChanges(null, ttl, null, null, null, null, null, null, null));
    }

    private static SchemaChange view(String query, boolean orReplace) {
      var view =
          new View(query, "Z", List.of(), List.of(new View.Source("fleet", "fleet", List.of())));
      return new SchemaChange.CreateView(DATABASE, "v", view, orReplace);
    }
  }

  enum Work {
    FAILOVER,
    MOVE_REGION,
    SPLIT_REGION,
    DRAIN,
    REMOVE_NODE,
    BACKUP,
    RESTORE
  }

  @TempDir Path folders;

  /** Several steps can share an entry, so a hold makes the change rest at each one. */
  @ParameterizedTest
  @EnumSource
  void aSchemaChangeFinishesOrLeavesNoTrace(Ddl ddl) {
    List<String> steps = List.of(ddl.steps.split(" "));
    for (String step : steps) {
      for (Fault fault : Fault.values()) {
        Stage stage = ddl.stage(step.hashCode() + fault.name().hashCode());
        stage.hold(step, true);
        CompletableFuture<?> answer = stage.change(ddl.change);
        Procedure<Task> held = awaitStep(stage, step);

        stage.await(strike(stage, fault, held.id()));
        stage.hold(step, false);
        stage.until("the client is answered", answer::isDone);
        stage.settle();

        boolean undone = fault == Fault.CANCEL && !step.equals("publish");
        Result result = stage.ledger().result(held.id());
        String where = fault + " at " + step;
        assertThat(result.status())
            .as(where)
            .isEqualTo(undone ? Status.ROLLED_BACK : Status.SUCCEEDED);
        assertThat(answer.isCompletedExceptionally()).as(where).isEqualTo(undone);
        assertThat(ddl.applied.test(stage)).as(where).isEqualTo(!undone);
        if (!undone) {
          assertThat(result.history()).extracting(StepStart::step).as(where).isEqualTo(steps);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "LIMIT_DATABASE",
        "RAISE_TTL",
        "DROP_DATABASE",
        "CREATE_TABLE",
        "ALTER_TABLE",
        "TRUNCATE_TABLE",
        "DROP_TABLE",
        "REPLACE_VIEW"
      })
  void aRollbackIsFinishedToo(Ddl ddl) {
    for (Fault fault : Fault.values()) {
      Stage stage = ddl.stage(fault.name().hashCode());
      stage.hold("commit", true);
      stage.hold("rollback", true);
      stage.change(ddl.change);
      long id = awaitStep(stage, "commit").id();
      stage.await(stage.ask(new AdminRequest.CancelProcedure(id)));
      awaitStep(stage, "rollback");

      stage.await(strike(stage, fault, id));
      stage.hold("rollback", false);
      stage.settle();

      assertThat(stage.ledger().result(id).status()).isEqualTo(Status.ROLLED_BACK);
      assertThat(ddl.applied.test(stage)).as("%s", fault).isFalse();
    }
  }

  /** These cannot be held, so each is struck after every entry that commits while it runs. */
  @ParameterizedTest
  @EnumSource
  void theClustersOwnWorkSurvivesAFaultAfterEveryEntry(Work work) {
    Stream.of(Fault.values())
        .parallel()
        .forEach(fault -> {
          int entries = 0;
          while (strikeAfter(entries, work, fault)) {
            entries++;
          }
          assertThat(entries).as("checkpoints struck by %s", fault).isPositive();
        });
  }

  /** Returns false if the work had finished before that many entries. */
  private boolean strikeAfter(int entries, Work work, Fault fault) {
    Stage stage = new Stage(entries);
    Region region = stage.region();
    String type = work.name().toLowerCase(Locale.ROOT);
    String folder = folders.resolve(fault + "-" + entries).toString();
    Predicate<Stage> applied = prepare(stage, work, region, folder);
    int[] seen = {0};
    long[] id = {0};
    stage.atCommit(
        () -> stage.running(type) != null && seen[0]++ == entries,
        () -> {
          id[0] = stage.running(type).id();
          strike(stage, fault, id[0]);
        });

    begin(stage, work, region, folder);
    stage.until(
        "it finishes",
        () ->
            id[0] == 0
                ? seen[0] > 0 && stage.running(type) == null
                : stage.ledger().result(id[0]) != null);
    if (id[0] == 0) {
      return false;
    }
    stage.world.runFor(DOWN_TIME);
    stage.settle();

    Result result = stage.ledger().result(id[0]);
    String where = fault + " after " + entries + " entries: " + result;
    // A move or a split gives up when one of its nodes fails, and leaves the region whole.
    boolean mayGiveUp =
        fault == Fault.CANCEL
            ? work != Work.FAILOVER
            : fault != Fault.CRASH_LEADER
                && (work == Work.MOVE_REGION || work == Work.SPLIT_REGION);
    if (result.status() == Status.SUCCEEDED) {
      assertThat(applied.test(stage)).as(where).isTrue();
    } else {
      assertThat(mayGiveUp).as(where).isTrue();
      assertThat(result.failure().code()).as(where).isNotEqualTo(Failure.INTERNAL);
      assertThat(stage.regions("fleet")).as(where).hasSize(3);
      assertThat(stage.state().catalog().findDatabase("copy")).as(where).isNull();
    }
    return true;
  }

  /** Sets the scene, and returns the sign that the work took effect. */
  private static Predicate<Stage> prepare(Stage stage, Work work, Region region, String folder) {
    String owner = stage.ownerName(region);
    return switch (work) {
      case FAILOVER, MOVE_REGION -> _ -> stage.now(region).epoch() > region.epoch();
      case SPLIT_REGION -> _ -> stage.regions("fleet").size() == 4;
      case DRAIN ->
          _ -> stage.state().regions().countOwnedBy(stage.state().node(owner).lease()) == 0;
      case REMOVE_NODE -> {
        stage.world.machine("disk-4").kill();
        stage.world.runFor(Duration.ofSeconds(1));
        yield _ -> stage.state().findNode("disk-4") == null;
      }
      case BACKUP -> {
        stage.stopLoad();
        Map<RowHistory.Cell, Long> cells = stage.cells(DATABASE, "fleet");
        yield _ -> {
          stage.run(new Operation.Restore("copy", folder, null));
          return !cells.isEmpty()
              && stage.cells("copy", "fleet").entrySet().containsAll(cells.entrySet());
        };
      }
      case RESTORE -> {
        stage.stopLoad();
        Map<RowHistory.Cell, Long> cells = stage.cells(DATABASE, "fleet");
        stage.run(new Operation.Backup(DATABASE, folder));
        yield _ -> !cells.isEmpty() && stage.cells("copy", "fleet").equals(cells);
      }
    };
  }

  private static void begin(Stage stage, Work work, Region region, String folder) {
    switch (work) {
      case FAILOVER -> stage.owner(region).losePower();
      case MOVE_REGION -> stage.start(new Operation.MoveRegion(region.id(), stage.bystander));
      case SPLIT_REGION -> stage.start(new Operation.SplitRegion(region.id()));
      case DRAIN -> stage.start(new Operation.Drain(stage.ownerName(region)));
      case REMOVE_NODE -> stage.start(new Operation.RemoveNode("disk-4"));
      case BACKUP -> stage.start(new Operation.Backup(DATABASE, folder));
      case RESTORE -> stage.start(new Operation.Restore("copy", folder, null));
    }
  }

  private static Procedure<Task> awaitStep(Stage stage, String step) {
    Supplier<Optional<Procedure<Task>>> held =
        () ->
            stage.ledger().unfinished().stream()
                .filter(p -> p.step().name().equals(step))
                .findAny();
    stage.until("it reaches " + step, () -> held.get().isPresent());
    return held.get().orElseThrow();
  }

  static CompletableFuture<?> strike(Stage stage, Fault fault, long id) {
    Machine owner = stage.world.machine(stage.firstOwner);
    switch (fault) {
      case CRASH_LEADER -> stage.killForAWhile(stage.leader(), DOWN_TIME);
      case KILL_OWNER -> stage.killForAWhile(owner, DOWN_TIME);
      case PAUSE_OWNER -> {
        owner.pause();
        stage.world.schedule(DOWN_TIME, owner::resume);
      }
      case KILL_OTHER_NODE -> stage.killForAWhile(stage.world.machine(stage.bystander), DOWN_TIME);
      case CANCEL -> {
        return stage.ask(new AdminRequest.CancelProcedure(id)).exceptionally(_ -> null);
      }
    }
    return CompletableFuture.completedFuture(null);
  }
}
