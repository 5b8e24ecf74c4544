package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TallowException;
import io.tallow.model.draft.DraftTable;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Confirms that nobody has written to some tables since a block checked their rows against a new
 * constraint. The tables must be held, so that the answer is still true at the commit.
 *
 * @param counts by table id, as in {@link SchemaChange.RequireUnwritten}
 */
record UnwrittenTables(Context context, Map<Long, List<Long>> counts) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  static UnwrittenTables of(Context context, SchemaChange.Block block) {
    Map<Long, List<Long>> counts = new TreeMap<>();
    if (block.changes().stream().anyMatch(SchemaChange.RequireUnwritten.class::isInstance)) {
      var plan = new BlockPlan(context, block);
      for (long id : plan.alteredTables()) {
        DraftTable table = plan.draft().touched(id);
        if (table != null && table.writeCounts() != null) {
          counts.put(id, table.writeCounts());
        }
      }
    }
    return new UnwrittenTables(context, counts);
  }

  List<Change> markings(RegionSpec.Mark mark) {
    return counts.keySet().stream().<Change>map(id -> new Change.TableMarked(id, mark)).toList();
  }

  Outcome<Task, Change> confirm(Supplier<Outcome<Task, Change>> then) {
    List<Region> regions =
        counts.keySet().stream()
            .flatMap(id -> DroppedTables.visibleRegions(context, id).stream())
            .toList();
    if (regions.stream().anyMatch(context.state()::isFailingOver)) {
      throw conflict();
    }
    return context.whenConfirmed(
        regions,
        () ->
            context.callAll(
                "the owners' counts of writes",
                regions.stream().map(Region::lease).distinct().map(this::askOwner).toList(),
                loads -> {
                  Set<List<Long>> unchanged =
                      counts.values().stream()
                          .flatMap(List::stream)
                          .gather(Gatherers.windowFixed(3))
                          .collect(Collectors.toSet());
                  Set<List<Long>> confirmed =
                      loads.stream()
                          .flatMap(load -> load.regions().stream())
                          .filter(load ->
                              unchanged.contains(
                                  List.of(load.regionId(), load.epoch(), load.writtenBytes())))
                          .map(load -> List.of(load.regionId(), load.epoch()))
                          .collect(Collectors.toSet());
                  if (!regions.stream()
                      .allMatch(
                          region -> confirmed.contains(List.of(region.id(), region.epoch())))) {
                    throw conflict();
                  }
                  return then.get();
                }));
  }

  private Function<Environment, CompletableFuture<RegionRequest.Load>> askOwner(long lease) {
    Address owner = context.state().addressOf(lease);
    return io -> io.network().call(owner, new RegionRequest.ReportLoad(), CALL_TIMEOUT);
  }

  private static TallowException conflict() {
    return SeenTable.conflict(
        "another client may have written to a table since its rows were checked against the new constraint");
  }
}
