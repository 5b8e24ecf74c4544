package io.tallow.disk.upkeep;

import io.tallow.disk.client.HedgedReads;
import io.tallow.disk.client.Replicas;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.DiskCondition.Need;
import io.tallow.disk.log.LogStore;
import io.tallow.wire.Address;
import io.tallow.wire.DiskDuties.LogDuty;
import io.tallow.wire.DiskRequest.CopyLog;
import io.tallow.wire.DiskRequest.ReadEntries;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Fetches log entries that this node lacks, or holds damaged, from other replicas. */
public final class LogRepair {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  private final Loop loop;
  private final NodeIdentity self;
  private final LogStore store;
  private final DiskCondition condition;
  private final HedgedReads reads;
  private final RepairPace pace;
  private final Map<CopyLog, CompletableFuture<Done>> running = new HashMap<>();

  LogRepair(
      Loop loop,
      NodeIdentity self,
      LogStore store,
      DiskCondition condition,
      HedgedReads reads,
      RepairPace pace) {
    this.condition = condition;
    this.loop = loop;
    this.self = self;
    this.store = store;
    this.reads = reads;
    this.pace = pace;
  }

  /** A request that is sent again, because it takes long, joins the first. */
  public CompletableFuture<Done> copy(CopyLog request) {
    CompletableFuture<Done> copying = running.get(request);
    if (copying == null) {
      copying = copyNextGap(request);
      running.put(request, copying);
      copying.whenComplete((_, _) -> running.remove(request));
    }
    return copying;
  }

  /** Completes this node's copies of sealed segments, and counts the segments still not whole. */
  CompletableFuture<Integer> restore(List<LogDuty> logs) {
    List<Segment> lacking = new ArrayList<>();
    for (LogDuty log : logs) {
      log.segments().stream().filter(this::lacks).forEach(lacking::add);
    }
    return Tasks.inSequence(loop, lacking, this::restore);
  }

  private boolean lacks(Segment segment) {
    if (!Replicas.includes(segment.replicas(), self.name())) {
      return false;
    }
    boolean open = segment.endEntry() == Segment.OPEN;
    if (open && !segment.replicas().contains(self)) {
      return true;
    }
    return store.intactEnd(segment.lease(), segment.firstEntry()) < knownEnd(segment);
  }

  private long knownEnd(Segment segment) {
    return segment.endEntry() == Segment.OPEN
        ? store.endEntry(segment.lease())
        : segment.endEntry();
  }

  /** What an earlier boot took of an open segment is unknown until that is sealed (S12). */
  private CompletableFuture<Integer> restore(Segment segment) {
    if (segment.endEntry() == Segment.OPEN && !segment.replicas().contains(self)) {
      return CompletableFuture.completedFuture(1);
    }
    List<Address> sources = Replicas.addresses(segment.replicas());
    return Tasks.countFailure(
        copy(
            new CopyLog(segment.lease(), segment.firstEntry(), knownEnd(segment), sources, false)));
  }

  private CompletableFuture<Done> copyNextGap(CopyLog request) {
    long lease = request.lease();
    // The rest would use up the room in which space is freed, and repair fetches it later.
    boolean takesOnlyTheEnd = request.neededFrom() != 0 && condition.isFull();
    long first =
        store.intactEnd(
            lease, Math.max(request.firstEntry(), takesOnlyTheEnd ? request.neededFrom() : 0));
    Need need = takesOnlyTheEnd ? Need.OVERDUE : request.urgent() ? Need.FAILOVER : Need.USUAL;
    if (first >= request.endEntry()) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    long end = Math.min(request.endEntry(), store.nextHeld(lease, first + 1));
    List<Address> sources =
        request.sources().stream().filter(source -> !source.equals(self.address())).toList();
    return reads
        .read(sources, new ReadEntries(lease, first, end), READ_TIMEOUT)
        .thenCompose(page ->
            store
                .store(lease, first, page.items(), need)
                .thenCompose(done ->
                    request.urgent()
                        ? CompletableFuture.completedFuture(done)
                        : pace.pay(page.items())))
        .thenCompose(_ -> copyNextGap(request));
  }
}
