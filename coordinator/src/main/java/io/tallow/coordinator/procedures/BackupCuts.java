package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.AlterAction;
import io.tallow.model.ErrorCode;
import io.tallow.model.OwedRows;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cuts of the running backups. They last for one term: the next leader makes its own. */
final class BackupCuts {
  private static final int MOST = 16;

  /** A folder that is slow or away must not hold up a DROP that would free a full disk. */
  private static final Duration LONGEST_DELAY = Duration.ofSeconds(10);

  /** Short, so that an owner that has fallen silent does not use that time up. */
  private static final Duration LONGEST_TRY = Duration.ofSeconds(1);

  private static final Duration SHORTEST_FAILED_TRY = Duration.ofMillis(200);

  private final Context context;
  private final Ledger<Task> ledger;
  private final Map<String, BackupCut> cuts = new LinkedHashMap<>();
  private final Map<Task, Backup.Job> planned = new LinkedHashMap<>();

  BackupCuts(Context context, Ledger<Task> ledger) {
    this.context = context;
    this.ledger = ledger;
  }

  /** A job has begun some time before the ledger has it, since it first looks at its folder. */
  void notePlanned(Backup.Plan plan, Backup.Job job) {
    planned.keySet().retainAll(ledger.unfinished().stream().map(each -> each.step()).toList());
    planned.put(plan, job);
  }

  /** Returns the starts of the backups that cover a database, by their procedures' ids. */
  Map<Long, OwedRows.Start> startsOfBackups(long databaseId) {
    Map<Long, OwedRows.Start> starts = new LinkedHashMap<>();
    for (var procedure : ledger.unfinished()) {
      Backup.Job job =
          switch (procedure.step()) {
            case Backup.Writing writing -> writing.job();
            case Backup.Plan plan -> planned.get(plan);
            default -> null;
          };
      if (job != null
          && Backup.makesPasses(procedure.step(), context.state().version())
          && (job.isWholeCluster() || job.databaseId() == databaseId)) {
        starts.put(procedure.id(), job.start());
      }
    }
    return starts;
  }

  /** The job's cut, if it has one that can be completed. */
  @Nullable BackupCut of(Backup.Job job) {
    BackupCut cut = cuts.get(job.id());
    return cut != null && cut.isSound() ? cut : null;
  }

  BackupCut begin(Backup.Job job) {
    BackupCut last = cuts.get(job.id());
    int made = last == null ? 0 : last.number();
    if (made == MOST) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          ("in each of %d passes, a table was dropped, truncated, altered or brought back before it"
                  + " could be copied, so rows may have moved past the backup; pause those changes,"
                  + " or use a faster folder")
              .formatted(MOST));
    }
    var cut = new BackupCut(context, job, made + 1);
    cuts.put(job.id(), cut);
    return cut;
  }

  /** Gives the cut up if another would be better. A job that may make no more then fails. */
  boolean replaces(BackupCut cut) {
    boolean replaces = cut.isOvertaken();
    if (replaces) {
      cut.giveUp();
    }
    return replaces;
  }

  void noteUndrop(long keptId) {
    cuts.values().forEach(cut -> cut.noteUndrop(keptId));
  }

  void end(Backup.Job job) {
    cuts.remove(job.id());
  }

  /** Whether a change to these tables would have to wait. */
  boolean lackAny(List<Long> tableIds) {
    return cuts.values().stream()
        .anyMatch(cut -> tableIds.stream().flatMap(cut::lackingRegionsOf).findAny().isPresent());
  }

  Outcome<Task, Change> beforeChangingAll(long databaseId, Supplier<Outcome<Task, Change>> commit) {
    return beforeChanging(
        context.catalog().tablesOf(databaseId).stream().map(Table::id).toList(), commit);
  }

  /**
   * Yields the commit of a change that does more than add columns, once no cut lacks its tables. A
   * cut that cannot get them soon is given up.
   */
  Outcome<Task, Change> beforeChanging(
      List<Long> tableIds, Supplier<Outcome<Task, Change>> commit) {
    return beforeChanging(tableIds, now(), commit);
  }

  private Outcome<Task, Change> beforeChanging(
      List<Long> tableIds, long since, Supplier<Outcome<Task, Change>> commit) {
    for (BackupCut cut : cuts.values()) {
      List<Region> regions = tableIds.stream().flatMap(cut::lackingRegionsOf).toList();
      if (regions.isEmpty()) {
        continue;
      }
      if (mayStillWait(regions.getFirst(), since)) {
        return copy(cut, regions, () -> beforeChanging(tableIds, since, commit));
      }
      cut.giveUp();
    }
    return commit.get();
  }

  /** The change holds its locks meanwhile, so a write that needs one leaves it a single try. */
  private boolean mayStillWait(Region lacking, long since) {
    long waited = now() - since;
    if (waited < LONGEST_TRY.toNanos()) {
      return true;
    }
    long databaseId = context.catalog().table(lacking.tableId()).schema().databaseId();
    String database = context.catalog().database(databaseId).name();
    return waited < LONGEST_DELAY.toNanos()
        && ledger.unfinished().stream()
            .noneMatch(other -> database.equals(other.tenant()) && isQueuedForAWrite(other.step()));
  }

  private static boolean isQueuedForAWrite(Task step) {
    return step instanceof EnsureTable.Plan
        || (step instanceof CorrectRows.Commit commit && commit.job().isWrite())
        || (step instanceof ChangeTables.Plan(SchemaChange.Block block)
            && block.changes().size() == 1
            && block.changes().getFirst() instanceof SchemaChange.AlterTable alter
            && alter.actions().stream().anyMatch(AlterAction.ForgetExpired.class::isInstance));
  }

  private long now() {
    return context.environment().loop().nanoTime();
  }

  /** Asks each region's present owner once. One that is asked again joins the copy it has begun. */
  private Outcome<Task, Change> copy(
      BackupCut cut, List<Region> regions, Supplier<Outcome<Task, Change>> then) {
    List<Function<Environment, CompletableFuture<Optional<BackupIndex.Part>>>> calls =
        new ArrayList<>();
    for (Region region : regions) {
      Address owner = context.state().addressOf(region.lease());
      RegionRequest.Export request = cut.export(region);
      calls.add(io -> {
        CompletableFuture<?> pause = io.loop().sleep(SHORTEST_FAILED_TRY);
        return io.network()
            .call(owner, request, LONGEST_TRY)
            .thenApply(copy -> Optional.of(BackupIndex.Part.of(region, request, copy)))
            .exceptionallyCompose(_ -> pause.thenApply(_ -> Optional.empty()));
      });
    }
    return context.callAll(
        "a backup's copy of " + regions.size() + " regions",
        calls,
        parts -> {
          for (int i = 0; i < regions.size(); i++) {
            Region region = regions.get(i);
            parts.get(i).ifPresent(part -> cut.add(region, part));
          }
          return then.get();
        });
  }
}
