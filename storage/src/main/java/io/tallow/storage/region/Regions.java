package io.tallow.storage.region;

import io.tallow.model.TableSchema;
import io.tallow.wire.Done;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.ApplyRegions;
import io.tallow.wire.StorageRequest.ApplyTables;
import io.tallow.wire.StorageRequest.Closure;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.TableOrders;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The regions of one lease, as the coordinator's newest commands describe them (S2). */
public final class Regions {
  private static final Duration COMMAND_WAIT = Duration.ofMillis(500);
  private static final Duration OPENING_WAIT = Duration.ofSeconds(1);

  private final Services services;
  private final Map<Long, Region> held = new LinkedHashMap<>();
  private final Map<Long, Long> closedAtIndex = new HashMap<>();
  private Consumer<Region> listener = _ -> {};
  private @Nullable Function<Region, PartFlushes> partFlushes;
  private LogPosition logEnd = LogPosition.START;

  public Regions(Services services) {
    this.services = services;
  }

  /** Adds one who is told when a region has opened, has closed or has new orders. */
  public void tell(Consumer<Region> ofChanges) {
    listener = listener.andThen(ofChanges);
  }

  /** Call it before any region is ordered. */
  public void flushLongReplaysWith(Function<Region, PartFlushes> flushes) {
    partFlushes = flushes;
  }

  public Collection<Region> all() {
    return held.values();
  }

  /** Returns one past the last log entry that has been applied to its regions. */
  public LogPosition logEnd() {
    return logEnd;
  }

  /** Moves the end past an append, and returns where that append starts. */
  public LogPosition applied(long entry, long bytes) {
    LogPosition start = new LogPosition(entry, logEnd.offset());
    logEnd = new LogPosition(entry + 1, start.offset() + bytes);
    return start;
  }

  /** Returns the region, if it serves the target's epoch right now (S9). */
  public @Nullable Region serving(Target target) {
    Region region = find(target);
    return region != null && region.state() == RegionState.SERVING ? region : null;
  }

  public @Nullable Region find(Target target) {
    Region region = held.get(target.regionId());
    return region != null && region.spec().epoch() == target.epoch() ? region : null;
  }

  /** Waits a while for those of the targets that are opening, which saves their callers a retry. */
  public CompletableFuture<?> opened(List<Target> targets) {
    List<CompletableFuture<?>> opening = new ArrayList<>(0);
    for (Target target : targets) {
      Region region = find(target);
      if (region != null && region.state() == RegionState.OPENING) {
        opening.add(region.settled());
      }
    }
    return within(OPENING_WAIT, opening);
  }

  /**
   * Completes when a read that has just arrived may pin the targets.
   *
   * <p>A gateway reports a write that its owner may hold as failed only at that write's deadline.
   * From then on its rows must not appear, and one that is in the log cannot be taken back, so the
   * read waits for it (S9). Writes that still have time hold up no read.
   */
  public CompletableFuture<?> readable(List<Target> targets) {
    CompletableFuture<?> ready = opened(targets);
    for (Target target : targets) {
      Region region = find(target);
      if (region != null && isRefused(region.spec(), target)) {
        return CompletableFuture.failedFuture(RegionSpec.refusalOf(region.spec().schema().name()));
      }
      if (region != null && region.hasOverdueWrite(services.loop())) {
        ready = ready.runAfterBothAsync(region.writesApplied(), () -> {}, services.loop());
      }
    }
    return ready;
  }

  /** A marked region may have been truncated off, and its table be readable again. */
  private static boolean isRefused(RegionSpec spec, Target target) {
    return spec.isRefused()
        && spec.mark() == RegionSpec.Mark.NONE
        && spec.schema().version() == target.version();
  }

  public CompletableFuture<Applied> apply(ApplyRegions command) {
    List<Long> named = new ArrayList<>();
    List<CompletableFuture<?>> settling = new ArrayList<>();
    for (Closure closure : command.closures()) {
      close(closure);
      named.add(closure.regionId());
    }
    List<RegionSpec> specs = command.wholeSpecs(this::knownSchema);
    for (RegionSpec spec : specs) {
      adopt(spec);
      named.add(spec.regionId());
    }
    named.addAll(Objects.requireNonNullElse(command.awaited(), List.of()));
    if (specs.size() < command.specs().size()) {
      // The regions that were left out cannot open until the leader has heard of that.
      return CompletableFuture.completedFuture(report(named));
    }
    for (long id : named) {
      Region region = held.get(id);
      if (region != null && !region.settled().isDone()) {
        settling.add(region.settled());
      }
    }
    return answer(named, settling);
  }

  public CompletableFuture<Applied> apply(ApplyTables command) {
    List<Long> named = new ArrayList<>();
    for (TableOrders table : command.tables()) {
      table.specs(command.index(), this::lastSpec).forEach(this::adopt);
      named.addAll(table.regionIds());
    }
    return answer(named, List.of());
  }

  private CompletableFuture<Applied> answer(List<Long> named, List<CompletableFuture<?>> settling) {
    List<CompletableFuture<?>> awaited = new ArrayList<>(settling);
    for (long id : named) {
      Region region = held.get(id);
      if (region != null && !region.earlierWrites().isDone()) {
        awaited.add(region.earlierWrites());
      }
    }
    return within(COMMAND_WAIT, awaited).thenApply(_ -> report(named));
  }

  private Applied report(List<Long> regionIds) {
    return new Applied(regionIds.stream().flatMap(this::status).toList());
  }

  private @Nullable RegionSpec lastSpec(long regionId) {
    Region region = held.get(regionId);
    return region == null ? null : region.spec();
  }

  public void closeAll() {
    List<Region> dropped = List.copyOf(held.values());
    held.clear();
    dropped.forEach(this::close);
  }

  private @Nullable TableSchema knownSchema(long regionId) {
    Region region = held.get(regionId);
    return region == null ? services.inheritances().schemaOf(regionId) : region.spec().schema();
  }

  private boolean isOutdated(long regionId, long index) {
    Region region = held.get(regionId);
    return region != null
        ? index < region.spec().index()
        : index <= closedAtIndex.getOrDefault(regionId, -1L);
  }

  private void close(Closure closure) {
    if (!isOutdated(closure.regionId(), closure.index())) {
      closedAtIndex.put(closure.regionId(), closure.index());
      Region region = held.remove(closure.regionId());
      if (region != null) {
        close(region);
      }
    }
  }

  private void close(Region region) {
    region.close();
    listener.accept(region);
  }

  private void adopt(RegionSpec spec) {
    if (isOutdated(spec.regionId(), spec.index())) {
      return;
    }
    Region earlier = held.get(spec.regionId());
    if (earlier != null && earlier.spec().epoch() == spec.epoch()) {
      earlier.adopt(spec);
      listener.accept(earlier);
      return;
    }
    OpenHeir.Takeover takeover =
        services.inheritances().takeFollower(spec.regionId()) instanceof OpenHeir heir
            ? heir.takeOver(spec)
            : null;
    HotFields hot =
        new HotFields(services.inheritances().inherit(spec.regionId()), services.loop().nanoTime());
    Region region =
        takeover == null
            ? new Region(
                spec,
                new RegionFolder(services, spec.regionId(), spec.epoch(), spec.placement()),
                new RecentBatches(spec.epoch()),
                hot)
            : new Region(spec, takeover.folder(), takeover.recent(), hot);
    held.put(spec.regionId(), region);
    closedAtIndex.remove(spec.regionId());
    if (earlier != null) {
      close(earlier);
    }
    region.adopt(spec);
    region.settled().thenRun(() -> listener.accept(region));
    new Opening(services, region, Objects.requireNonNull(partFlushes)).start(takeover);
  }

  private Stream<RegionStatus> status(long regionId) {
    Region region = held.get(regionId);
    if (region != null) {
      return Stream.of(
          new RegionStatus(
              regionId,
              region.spec().epoch(),
              region.followedIndex(),
              region.state(),
              logEnd.entry()));
    }
    Long index = closedAtIndex.get(regionId);
    return index == null
        ? Stream.empty()
        : Stream.of(new RegionStatus(regionId, 0, index, RegionState.CLOSED, 0));
  }

  private CompletableFuture<?> within(Duration limit, List<CompletableFuture<?>> futures) {
    CompletableFuture<Done> waited = new CompletableFuture<>();
    if (futures.isEmpty()) {
      waited.complete(Done.DONE);
      return waited;
    }
    Loop.Timer timer = services.loop().schedule(limit, () -> waited.complete(Done.DONE));
    CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          timer.cancel();
          // The waiter must not run in the middle of the command that settled its region.
          services.loop().execute(() -> waited.complete(Done.DONE));
        });
    return waited;
  }
}
