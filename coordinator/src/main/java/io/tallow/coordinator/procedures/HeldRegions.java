package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the owners say of some held regions. It stays true for as long as the hold lasts (S19). */
final class HeldRegions {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Map<Long, List<Long>> writeCounts = new HashMap<>();
  private final Map<Long, RegionRequest.HeldRegion> byId = new HashMap<>();

  private HeldRegions(List<RegionRequest.Load> loads) {
    for (RegionRequest.Load load : loads) {
      load.regions()
          .forEach(each ->
              writeCounts.put(
                  each.regionId(), List.of(each.regionId(), each.epoch(), each.writtenBytes())));
      if (load.held() != null) {
        load.held().forEach(each -> byId.put(each.regionId(), each));
      }
    }
  }

  /** The step runs again if one of the regions does not serve there, as during a move. */
  static Outcome<Task, Change> ask(
      Context context, List<Region> regions, Function<HeldRegions, Outcome<Task, Change>> then) {
    return context.callAll(
        "the owners of " + regions.size() + " held regions",
        regions.stream()
            .map(Region::lease)
            .distinct()
            .map(lease -> ask(context.state().addressOf(lease)))
            .toList(),
        loads -> {
          var reports = new HeldRegions(loads);
          return regions.stream()
              .filter(region -> !reports.writeCounts.containsKey(region.id()))
              .findFirst()
              .map(silent -> context.waitOn(silent.id(), "region " + silent.id()))
              .orElseGet(() -> then.apply(reports));
        });
  }

  private static Function<Environment, CompletableFuture<RegionRequest.Load>> ask(Address owner) {
    return io -> io.network().call(owner, new RegionRequest.ReportLoad(true), CALL_TIMEOUT);
  }

  /** Null if its owner runs a release that says nothing of holds. */
  RegionRequest.@Nullable HeldRegion of(Region region) {
    return byId.get(region.id());
  }

  /** The counts are as in {@link SchemaChange.RequireUnwritten}. */
  boolean areUnwrittenSince(List<Long> counts, List<Region> regions) {
    Set<List<Long>> earlier =
        counts.stream().gather(Gatherers.windowFixed(3)).collect(Collectors.toSet());
    return regions.stream().allMatch(region -> earlier.contains(writeCounts.get(region.id())));
  }

  /** The time before which one of the regions takes no row, under this definition (S22). */
  long sealedBefore(TableSchema table, List<Region> regions) {
    return table.allRollups().isEmpty()
        ? Long.MIN_VALUE
        : regions.stream()
            .flatMap(region -> Stream.ofNullable(of(region)))
            .mapToLong(RegionRequest.HeldRegion::sealedBefore)
            .max()
            .orElse(Long.MIN_VALUE);
  }
}
