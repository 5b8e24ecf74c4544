package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.ErrorCode;
import io.tallow.model.Expiry;
import io.tallow.model.Rollup;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.draft.Checks;
import io.tallow.model.draft.NewConstraints;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the kept regions again, in a new table or in the one that was truncated. That one must
 * still be empty, and only its release can show that it stays so until the commit.
 */
sealed interface UndropTable extends Task {
  /** {@code intoId} is the table that was truncated, or 0 for a new one of that name. */
  record Job(long keptId, long intoId, String name) {
    Table kept(Context context) {
      Table kept = context.catalog().findTable(keptId);
      if (kept == null) {
        throw DroppedTables.none(name);
      }
      return kept;
    }

    List<Region> newRegions(Context context) {
      return DroppedTables.visibleRegions(context, intoId);
    }

    void requireEmpty(boolean empty) {
      if (!empty) {
        throw taken(name, "has new rows");
      }
    }
  }

  record Plan(SchemaChange.UndropTable request) implements UndropTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      long databaseId = context.catalog().database(request.database()).id();
      List<Table> all = new DroppedTables(context, databaseId).under(request.table());
      if (all.isEmpty()) {
        throw DroppedTables.none(request.table());
      }
      Table kept = all.getLast();
      String name = requireNonNullElse(request.newName(), request.table());
      Table live = context.catalog().findTable(databaseId, name);
      if (live != null && (request.newName() != null || DroppedTables.origin(kept) != live.id())) {
        throw taken(name, "already exists");
      }
      if (live != null && !NewConstraints.between(kept.schema(), live.schema()).isEmpty()) {
        throw taken(name, "has a new constraint");
      }
      if (context.regions().ofTable(kept.id()).stream().anyMatch(Region::isRefused)) {
        throw RegionSpec.refusalOf(request.table());
      }
      Region open = stillOpen(context, kept.id());
      if (open != null) {
        return awaitRelease(context, open, this);
      }
      Job job = new Job(kept.id(), live == null ? 0 : live.id(), name);
      return context.next(live == null ? new Commit(job) : new CheckEmpty(job));
    }
  }

  /** A table that is in use is found out here, without a pause in its service. */
  record CheckEmpty(Job job) implements UndropTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> regions = job.newRegions(context);
      return context.whenConfirmed(
          regions,
          () ->
              RegionSteps.askAll(
                  context,
                  regions,
                  "keys",
                  RegionRequest.SampleKeys::new,
                  samples -> {
                    job.requireEmpty(samples.stream().allMatch(sample -> sample.keys().isEmpty()));
                    return context.next(new Swap(job, false));
                  },
                  () -> context.next(new Swap(job, false))));
    }
  }

  /** While it is {@code paused}, the table's regions serve. */
  record Swap(Job job, @Since(value = 4, hint = true) boolean paused)
      implements UndropTable, Reversible {
    @Override
    public boolean interruptsService() {
      return !paused;
    }

    @Override
    public Outcome<Task, Change> pause(Context context) {
      return whenServing(context, job.intoId(), this, () -> context.next(new Swap(job, true)));
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      if (paused) {
        return context.next(new Swap(job, false));
      }
      return RegionSteps.whenAtRest(
          context,
          () -> job.newRegions(context),
          this,
          replies -> {
            job.requireEmpty(replies.stream().allMatch(RegionRequest.HandedDown::empty));
            return swap(context);
          },
          () -> context.waitOn(job.intoId(), "the last flush of the truncated table"));
    }

    private Outcome<Task, Change> swap(Context context) {
      TableSchema old = context.catalog().table(job.intoId()).schema();
      Table kept = job.kept(context);
      // What had expired by the truncation stays gone, though the TTL may have been lifted since.
      long now = context.expiryTime();
      if (now == Probe.UNKNOWN_TIME
          && (kept.schema().ttlNanos() != 0 || !kept.schema().allRollups().isEmpty())) {
        return context.waitForTime();
      }
      Expiry atTruncation =
          context.expiryIn(old.databaseId()).asOf(requireNonNull(kept.dropped()).atNanos());
      TableSchema next =
          TtlChange.of(context, old, atTruncation)
              .withRegionsOf(kept.schema(), old.after(TableChange.Kind.ROWS_REPLACED));
      if (kept.schema().declaration().serialInDoubt()) {
        next = next.withDeclaration(next.declaration().withSerialInDoubt());
      }
      List<Change> changes = new ArrayList<>();
      context
          .regions()
          .ofTable(old.id())
          .forEach(region -> changes.add(new Change.RegionRemoved(region.id())));
      changes.add(new Change.TableTruncated(old.id()));
      changes.add(new Change.TableAltered(next));
      return reopen(context, job, old.id(), changes, this);
    }

    @Override
    public Task rollback() {
      return new Rollback(job.intoId());
    }
  }

  record Commit(Job job) implements UndropTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      TableSchema kept = job.kept(context).schema();
      CatalogLimits.checkCount(
          "tables in a database",
          context.catalog().countTablesOf(kept.databaseId()) + 1L + kept.allRollups().size(),
          CatalogLimits.TABLES);
      CatalogLimits.checkShareOfRoom(
          context.state(), kept.databaseId(), context.regions().ofTable(kept.id()).size());
      TableSchema table =
          SchemaEditor.heirOf(kept, context.state().nextId(), job.name())
              .withRollups(withFreeNames(context, kept));
      List<Change> changes =
          new ArrayList<>(
              List.of(new Change.TablePrepared(table), new Change.TableShown(table.id())));
      changes.addAll(new DroppedTables(context, kept.databaseId()).follow(kept.id(), table.id()));
      long viewId = table.id();
      for (Rollup rollup : table.allRollups()) {
        View view =
            rollup.view().afterRename(rollup.view().sources().getFirst().table(), job.name());
        changes.add(
            new Change.TablePrepared(
                TableSchema.ofView(++viewId, table.databaseId(), rollup.name(), 1, view)));
        changes.add(new Change.TableShown(viewId));
      }
      return reopen(context, job, table.id(), changes, this);
    }

    /** A materialized view whose name is taken comes back with its table's name in front. */
    private List<Rollup> withFreeNames(Context context, TableSchema kept) {
      Set<String> used = new HashSet<>(Set.of(job.name()));
      List<Rollup> rollups = new ArrayList<>();
      for (Rollup rollup : kept.allRollups()) {
        String longer = job.name() + "_" + rollup.name();
        String name =
            Stream.of(rollup.name(), longer)
                .filter(each ->
                    !used.contains(each)
                        && context.catalog().findTable(kept.databaseId(), each) == null)
                .findFirst()
                .orElseThrow(() -> taken(longer, "already exists"));
        Checks.checkName("view", name);
        used.add(name);
        rollups.add(rollup.renamed(name));
      }
      return rollups;
    }
  }

  record Rollback(long tableId) implements UndropTable, Final {
    @Override
    public boolean interruptsService() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return whenServing(context, tableId, this, context::done);
    }
  }

  /** An order to release cannot be taken back, so the regions open again under new epochs. */
  private static Outcome<Task, Change> whenServing(
      Context context, long tableId, Task again, Supplier<Outcome<Task, Change>> then) {
    for (Region region : DroppedTables.visibleRegions(context, tableId)) {
      if (region.tenure().goal() == RegionSpec.Goal.RELEASE) {
        return region.tenure().releasedAt() == null
            ? context.waitOn(region.id(), "release of region " + region.id())
            : RegionSteps.reopen(context, region, again);
      }
    }
    return then.get();
  }

  /** The commit point, with the changes that make the table ready for the regions. */
  private static Outcome<Task, Change> reopen(
      Context context, Job job, long tableId, List<Change> changes, Task again) {
    List<Region> regions = context.regions().ofTable(job.keptId());
    Region open = stillOpen(context, job.keptId());
    if (open != null) {
      return awaitRelease(context, open, again);
    }
    OwnerChooser owners = context.owners(regions.size());
    if (owners == null) {
      return context.waitForNodes("a storage node");
    }
    for (Region region : regions) {
      changes.add(new Change.RegionTransferred(region.id(), tableId));
      long owner = owners.choose(region);
      // One that could not be flushed yet comes back with its log.
      changes.add(
          region.lease() == Tenure.NO_OWNER
              ? new Change.RegionFilled(
                  region.id(), region.contents().manifest(), owner, region.epoch() + 1)
              : new Change.RegionAssigned(region.id(), owner));
      changes.add(new Change.RegionShown(region.id()));
    }
    changes.add(new Change.TableRemoved(job.keptId()));
    context.cuts().noteUndrop(job.keptId());
    return context.next(new ChangeTables.Publish(List.of(tableId)), changes);
  }

  /** Parking releases a kept table's regions, but not while one of them cannot open. */
  private static Outcome<Task, Change> awaitRelease(Context context, Region open, Task again) {
    List<Region> regions = context.regions().ofTable(open.tableId());
    List<Change> releases = RegionSteps.releases(regions);
    return !releases.isEmpty() && regions.stream().anyMatch(context.stalledOpenings()::isStalled)
        ? context.next(again, releases)
        : context.waitOn(open.id(), "release of region " + open.id());
  }

  /** A kept region that {@link ParkTable} has yet to have released. */
  private static @Nullable Region stillOpen(Context context, long keptId) {
    return context.regions().ofTable(keptId).stream()
        .filter(region -> region.lease() != Tenure.NO_OWNER && region.tenure().releasedAt() == null)
        .findFirst()
        .orElse(null);
  }

  private static TallowException taken(String name, String why) {
    return new TallowException(
        ErrorCode.DUPLICATE_TABLE,
        "table \"%s\" %s; bring the old rows back beside it, with UNDROP TABLE ... AS another_name"
            .formatted(name, why));
  }
}
