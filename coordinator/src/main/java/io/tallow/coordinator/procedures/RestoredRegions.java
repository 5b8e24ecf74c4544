package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.procedures.BackupIndex.Part;
import io.tallow.coordinator.procedures.BackupIndex.TableCopy;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.ObjectName;
import io.tallow.procedure.Outcome;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Fills the regions of restored tables. A region gets an owner once all its objects are there. */
record RestoredRegions(Context context, Restore.Copy step) {
  /** A failure repeats them all. A large region is taken whole, though. */
  private static final int OBJECTS_AT_ONCE = 1024;

  private record Unfilled(Region region, Part part) {
    /** A region of an archive is rebuilt and copied in one call. */
    int weight() {
      return part.archived() != null
          ? OBJECTS_AT_ONCE / Parallel.WIDTH / 4
          : Math.max(1, part.contents().objects().size());
    }

    /** Regions of one owner share the files of its log, so they are best read together. */
    long formerOwner() {
      Archived.Region archived = part.archived();
      return archived == null
          ? 0
          : archived.pieces().stream()
              .flatMap(List::stream)
              .mapToLong(Archived.LogPiece::lease)
              .max()
              .orElse(0);
    }
  }

  /** Fills some more regions of those tables that have been prepared, or yields {@code ifFull}. */
  Outcome<Task, Change> fill(List<TableCopy> tables, Task ifFull) {
    List<Unfilled> next = unfilled(tables);
    if (next.isEmpty()) {
      return context.next(ifFull);
    }
    OwnerChooser workers = context.owners(next.size());
    if (workers == null) {
      return context.waitForNodes("a storage node");
    }
    Map<Long, Optional<ObjectName>> manifests = new HashMap<>();
    List<Function<Environment, CompletableFuture<?>>> calls = new ArrayList<>();
    for (Unfilled each : next) {
      long worker = workers.choose(each.region);
      long id = each.region.id();
      String folder = step.job().folder();
      Placement placement = context.state().placement(each.region);
      Archived.Region archived = each.part.archived();
      if (archived != null) {
        var recover =
            context
                .folders()
                .copy(
                    worker,
                    new ArchiveRequest.RecoverRegion(
                        folder, archived, id, placement, step.job().claim() != null));
        calls.add(io ->
            recover
                .apply(io)
                .thenAccept(made -> manifests.put(id, Optional.ofNullable(made.manifest()))));
        continue;
      }
      manifests.put(id, Optional.ofNullable(each.part.contents().manifest()));
      for (ObjectName object : each.part.contents().objects()) {
        var request =
            new RegionRequest.Import(
                folder, each.part.regionId(), object, id, placement, each.part.largestObject());
        calls.add(context.folders().copy(worker, request)::apply);
      }
    }
    return context.call(
        step.job().progress(step.number()),
        io -> Parallel.each(io.loop(), calls.iterator(), call -> call.apply(io)),
        _ -> assign(next, manifests));
  }

  private List<Unfilled> unfilled(List<TableCopy> tables) {
    Map<Long, Map<String, Long>> idsByDatabase = new HashMap<>();
    List<Unfilled> found = new ArrayList<>();
    int objects = 0;
    for (TableCopy copy : tables) {
      Long tableId =
          idsByDatabase
              .computeIfAbsent(step.job().databaseOf(copy), this::idsByName)
              .get(copy.schema().name());
      if (tableId == null) {
        continue;
      }
      for (Region region : context.regions().ofTable(tableId)) {
        if (region.lease() == Tenure.NO_OWNER && objects < OBJECTS_AT_ONCE) {
          Part part = copy.parts().get(Math.toIntExact(region.id() - tableId - 1));
          found.add(new Unfilled(region, part));
          objects += found.getLast().weight();
        }
      }
    }
    found.sort(Comparator.comparingLong(Unfilled::formerOwner));
    return found;
  }

  private Map<String, Long> idsByName(long databaseId) {
    Map<String, Long> ids = new HashMap<>();
    context
        .catalog()
        .tablesOf(databaseId)
        .forEach(table -> ids.put(table.schema().name(), table.id()));
    return ids;
  }

  private Outcome<Task, Change> assign(
      List<Unfilled> filled, Map<Long, Optional<ObjectName>> manifests) {
    OwnerChooser owners = context.owners(filled.size());
    if (owners == null) {
      return context.waitForNodes("a storage node");
    }
    List<Change> changes = new ArrayList<>();
    for (Unfilled one : filled) {
      Region region = context.regions().get(one.region.id());
      ObjectName manifest = requireNonNull(manifests.get(region.id())).orElse(null);
      // One whose placement has changed meanwhile is copied again (S14).
      if (region.contents().equals(one.region.contents())) {
        // The objects keep their names, and new ones must sort after them.
        long epoch = manifest == null ? 1 : manifest.epoch() + 1;
        changes.add(new Change.RegionFilled(region.id(), manifest, owners.choose(region), epoch));
      }
    }
    return context.next(step, changes);
  }
}
