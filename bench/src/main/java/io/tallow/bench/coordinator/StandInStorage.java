package io.tallow.bench.coordinator;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Request;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.TableOrders;
import io.tallow.wire.TableRevision;
import io.tallow.wire.netty.NettyLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds a lease, opens regions at once, and commits flushes and trims at a real node's pace. While
 * a region is marked, it asks the leader for the requests that the change affects (S6).
 */
final class StandInStorage extends StandIn {
  private static final Duration FLUSH_AGE = Duration.ofMinutes(3);
  private static final Duration TRIM_PERIOD = FLUSH_AGE.dividedBy(12);
  private static final int MOST_VERSION_CHECKS = 2;
  private static final int MOST_REGIONS_FOR_UNHURRIED_FLUSHES = 225;

  /** For each region, on average, between two requests that a change affects. */
  private static final Duration REQUEST_GAP = Duration.ofMillis(100);

  /** A region's last orders, and the manifest that it has committed since. */
  private record Held(RegionSpec spec, @Nullable ObjectName manifest) {}

  private final Map<Long, Held> regions = new HashMap<>();
  private final Map<Long, Long> closedAt = new HashMap<>();
  private final Map<Long, CoordinatorRequest.TableVersion> marked = new HashMap<>();
  private final Set<CoordinatorRequest.TableVersion> nextTables = new HashSet<>();
  private final Shard.Events events;
  private CompletableFuture<Done> nextAnswer = new CompletableFuture<>();
  private int unanswered;
  private long lease;
  private long entries;
  private boolean hasRolled;

  StandInStorage(NodeIdentity identity, NettyLoop loop, Loopback loopback, Shard.Events events) {
    super(identity, loop, loopback);
    this.events = events;
  }

  @Override
  void start() {
    presence.registerWhileUnprobed(identity, () -> lease != 0);
    insist(new CoordinatorRequest.AcquireLease(identity, 0))
        .thenCompose(granted -> {
          lease = granted.id();
          return openSegment(1);
        })
        .thenRun(() -> {
          events.ready(identity.name());
          events.flush();
          every(TRIM_PERIOD, this::flushAndTrim);
        });
  }

  private CompletableFuture<?> openSegment(long id) {
    return insist(new CoordinatorRequest.ChooseDisks(List.of(), List.of(), lease))
        .thenCompose(chosen ->
            insist(
                new CoordinatorRequest.RollSegment(
                    new Segment(id, lease, 0, Segment.OPEN, chosen.disks(), chosen.quorum()))));
  }

  @Override
  Probe.Reply state() {
    return new Probe.Reply(identity.bootId(), lease, true, List.of());
  }

  @Override
  Object answer(Request<?> request) {
    return switch (request) {
      case StorageRequest.ApplyRegions orders -> apply(orders);
      case StorageRequest.ApplyTables orders -> apply(orders);
      case RegionRequest.WarmUp _ -> Done.DONE;
      case RegionRequest.HandDown _ -> new RegionRequest.HandedDown(0, null, true, 0L);
      case StorageRequest.Flush _ -> StorageRequest.Outcome.DONE;
      case RegionRequest.ReportLoad _ ->
          new RegionRequest.Load(
              regions.entrySet().stream()
                  .map(r ->
                      new RegionRequest.RegionLoad(
                          r.getKey(), r.getValue().spec().epoch(), 0, 0, 0))
                  .toList());
      default -> throw new TallowException(ErrorCode.NOT_SUPPORTED, "this is a stand-in");
    };
  }

  private StorageRequest.Applied apply(StorageRequest.ApplyRegions orders) {
    for (StorageRequest.Closure closure : orders.closures()) {
      if (isNews(closure.regionId(), closure.index())) {
        regions.remove(closure.regionId());
        marked.remove(closure.regionId());
        events.closed(identity.name(), closure.regionId());
        closedAt.put(closure.regionId(), closure.index());
      }
    }
    return adopt(
        orders.specs().stream().filter(spec -> canComplete(spec, orders.revisions())).toList());
  }

  /** It keeps only the outlines of schemas, as {@link #canComplete} explains. */
  private StorageRequest.Applied apply(StorageRequest.ApplyTables orders) {
    List<RegionSpec> specs = new ArrayList<>();
    for (TableOrders table : orders.tables()) {
      var outline =
          new TableRevision(table.revision().baseVersion(), table.revision().outline(), 0, 0);
      specs.addAll(
          new TableOrders(
                  table.regionIds(),
                  outline,
                  table.mark(),
                  table.pending(),
                  table.undropWindowNanos())
              .specs(orders.index(), this::lastSpec));
    }
    return adopt(specs);
  }

  private @Nullable RegionSpec lastSpec(long regionId) {
    Held held = regions.get(regionId);
    return held == null ? null : held.spec();
  }

  private StorageRequest.Applied adopt(List<RegionSpec> specs) {
    List<StorageRequest.RegionStatus> statuses = new ArrayList<>();
    for (RegionSpec spec : specs) {
      if (isNews(spec.regionId(), spec.index())) {
        Held held = regions.get(spec.regionId());
        ObjectName manifest =
            held == null || held.spec().epoch() != spec.epoch() ? spec.manifest() : held.manifest();
        regions.put(spec.regionId(), new Held(spec, manifest));
        noteMark(spec);
        events.opened(
            identity.name(),
            spec.regionId(),
            spec.epoch(),
            spec.schema().version(),
            spec.heir() != null);
        StorageRequest.RegionState state =
            spec.goal() == RegionSpec.Goal.SERVE
                ? StorageRequest.RegionState.SERVING
                : StorageRequest.RegionState.RELEASED;
        statuses.add(
            new StorageRequest.RegionStatus(
                spec.regionId(), spec.epoch(), spec.index(), state, entries));
      }
    }
    events.flush();
    return new StorageRequest.Applied(statuses);
  }

  /**
   * Like a real node, it ignores a revision of a version that it lacks (S2). It does not apply the
   * others, since a few cores cannot do that for thousands of nodes. As an heir it counts as
   * briefed.
   */
  private boolean canComplete(RegionSpec spec, @Nullable List<TableRevision> revisions) {
    Held held = regions.get(spec.regionId());
    return revisions == null
        || revisions.stream()
            .filter(revision -> revision.outline().id() == spec.schema().id())
            .allMatch(revision ->
                held == null || held.spec().schema().version() >= revision.baseVersion());
  }

  private void noteMark(RegionSpec spec) {
    var table = new CoordinatorRequest.TableVersion(spec.schema().id(), spec.schema().version());
    if (spec.mark() == RegionSpec.Mark.NONE) {
      marked.remove(spec.regionId());
    } else if (!table.equals(marked.put(spec.regionId(), table))) {
      awaitRequest(spec.regionId(), table);
    }
  }

  private void awaitRequest(long regionId, CoordinatorRequest.TableVersion table) {
    long gap = (long) (loop.random().nextExponential() * (double) REQUEST_GAP.toNanos());
    loop.schedule(
        Duration.ofNanos(gap),
        () -> {
          if (table.equals(marked.get(regionId))) {
            long start = loop.nanoTime();
            nextTables.add(table);
            nextAnswer.whenComplete((_, _) -> events.waited(loop.nanoTime() - start));
            askNext();
            awaitRequest(regionId, table);
          }
        });
  }

  /** Like a real node, it gathers the tables into one question while others are unanswered. */
  private void askNext() {
    if (unanswered < MOST_VERSION_CHECKS && !nextTables.isEmpty()) {
      var question = new CoordinatorRequest.CheckVersions(List.copyOf(nextTables));
      CompletableFuture<Done> answer = nextAnswer;
      nextTables.clear();
      nextAnswer = new CompletableFuture<>();
      unanswered++;
      ask(question)
          .whenComplete((_, _) -> {
            unanswered--;
            askNext();
            answer.complete(Done.DONE);
          });
    }
  }

  private boolean isNews(long regionId, long index) {
    Held held = regions.get(regionId);
    return index >= (held == null ? closedAt.getOrDefault(regionId, 0L) : held.spec().index());
  }

  private void flushAndTrim() {
    if (!hasRolled && !regions.isEmpty()) {
      // It has its cell by now, to whose disks a real node would have been told to move its log.
      hasRolled = true;
      openSegment(2);
    }
    ask(new CoordinatorRequest.TrimLog(lease, ++entries));
    flushSome();
  }

  /** Like a real node, it spreads its flushes, so that their requests do not share packets. */
  private void flushSome() {
    regions
        .keySet()
        .forEach(id -> {
          if (loop.random().nextLong(FLUSH_AGE.dividedBy(TRIM_PERIOD)) == 0) {
            loop.schedule(
                Duration.ofNanos(loop.random().nextLong(TRIM_PERIOD.toNanos())), () -> flush(id));
          }
        });
  }

  private void flush(long id) {
    Held held = regions.get(id);
    if (held == null) {
      return;
    }
    boolean unhurried = regions.size() <= MOST_REGIONS_FOR_UNHURRIED_FLUSHES;
    long epoch = held.spec().epoch();
    ObjectName manifest = new ObjectName(epoch, ++entries);
    var commit =
        new CoordinatorRequest.CommitManifest(
            lease,
            id,
            epoch,
            held.spec().placement().version(),
            held.manifest(),
            manifest,
            entries,
            unhurried);
    ask(new CoordinatorRequest.BeginRewrite(lease, id, true, unhurried))
        .thenCompose(_ -> insist(commit))
        .thenAccept(committed -> {
          if (committed.accepted()) {
            regions.computeIfPresent(
                id, (_, now) -> now.spec().epoch() == epoch ? new Held(now.spec(), manifest) : now);
          }
        });
  }
}
