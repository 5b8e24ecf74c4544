package io.tallow.disk.client;

import io.tallow.wire.CoordinatorRequest.Disks;
import io.tallow.wire.CoordinatorRequest.RollSegment;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.OpenLog;
import io.tallow.wire.Segment;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a writer's segment on working replicas, by rolling to a new one (S11).
 *
 * <p>From when a roll is proposed until the coordinator answers, nobody knows which segment a
 * recovery would seal. Progress then needs a quorum of both, which is safe either way, and lets
 * writes go on if the answer never comes.
 *
 * <p>A roll can also withdraw the unacknowledged entries, and keep the replicas. Nothing is
 * acknowledged until its answer comes, since it is unknown whether those entries count.
 */
final class SegmentRoller {
  /** The writer, as its roller sees it. */
  interface Writer {
    /** Whether the disks have refused the oldest entry even from their reserve. */
    boolean isStuck();

    /** Lets no later append join an entry that has begun, and returns one past the last entry. */
    long endEntries();

    void withdrewBefore(long entry);

    void rolled();

    void fenced();
  }

  private static final Logger LOG = LoggerFactory.getLogger(SegmentRoller.class);
  private static final Duration COMMIT_LIMIT = Duration.ofSeconds(5);
  private static final Duration URGENT_PAUSE = Duration.ofMillis(50);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final DiskSearch search;
  private final long lease;
  private final Writer writer;
  private final LongSupplier acknowledgedEnd;
  private final BiFunction<Segment, NodeIdentity, ReplicaStream> newStream;

  private Ensemble committed;
  private @Nullable Ensemble proposed;
  private final List<ReplicaStream> streams = new ArrayList<>();
  private final OwnSegments history = new OwnSegments();
  private int wantedCopies = 1;
  private boolean notesMisses;
  private boolean rolling;
  private boolean withdrawing;
  private long lastSearchAt;
  private boolean searchFailed;
  private boolean closed;

  SegmentRoller(
      Loop loop,
      CoordinatorClient coordinator,
      DiskSearch search,
      long lease,
      Writer writer,
      LongSupplier acknowledgedEnd,
      BiFunction<Segment, NodeIdentity, ReplicaStream> newStream) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.search = search;
    this.lease = lease;
    this.writer = writer;
    this.acknowledgedEnd = acknowledgedEnd;
    this.newStream = newStream;
    this.committed = new Ensemble(new Segment(0, lease, 0, 0, List.of()), List.of());
    this.lastSearchAt = loop.nanoTime() - PAUSE.toNanos();
  }

  /** Returns the streams of the open segment, and of a proposed one. */
  List<ReplicaStream> streams() {
    return streams;
  }

  /** Returns what a quorum has synced, in every segment that may be open. */
  long syncedEnd() {
    if (withdrawing) {
      return acknowledgedEnd.getAsLong();
    }
    long end = committed.syncedEnd();
    return proposed == null ? end : Math.min(end, proposed.syncedEnd());
  }

  long vouchedRound() {
    long round = committed.vouchedRound();
    return proposed == null ? round : Math.min(round, proposed.vouchedRound());
  }

  OwnSegments history() {
    return history;
  }

  @Nullable OpenLog openLog() {
    if (proposed != null || committed.streams().isEmpty()) {
      return null;
    }
    List<OpenLog.Replica> replicas = new ArrayList<>();
    for (NodeIdentity disk : committed.segment().replicas()) {
      replicas.add(new OpenLog.Replica(disk.address(), disk.bootId()));
    }
    return new OpenLog(lease, replicas);
  }

  int syncsNeeded() {
    return committed.segment().syncsNeeded();
  }

  boolean notesMisses() {
    return notesMisses;
  }

  boolean reachesDisks() {
    return committed.streams().isEmpty() ? !searchFailed : committed.hasWorkingQuorum();
  }

  boolean lacksRoom() {
    return withdrawing || committed.lacksRoom() || (proposed != null && proposed.lacksRoom());
  }

  void close() {
    closed = true;
    streams.forEach(ReplicaStream::abandon);
  }

  void rollIfNeeded() {
    if (rolling || closed || isSound() || loop.nanoTime() - lastSearchAt < pause().toNanos()) {
      return;
    }
    rolling = true;
    if (writer.isStuck()) {
      withdrawIfTheCoordinatorAnswers();
    } else {
      searchForDisks();
    }
  }

  /** Without a coordinator, a withdrawal would keep writes waiting even once there is room. */
  private void withdrawIfTheCoordinatorAnswers() {
    coordinator
        .call(new RollSegment(committed.segment()), PAUSE)
        .whenComplete((_, failure) -> {
          if (failure == null && !closed && writer.isStuck()) {
            withdraw();
          } else {
            lastSearchAt = loop.nanoTime();
            tryAgainLater();
          }
        });
  }

  private void withdraw() {
    withdrawing = true;
    Segment open = committed.segment();
    long end = writer.endEntries();
    Segment withdrawn = Segment.ofWithdrawn(open.id() + 1, lease, acknowledgedEnd.getAsLong(), end);
    Segment next =
        new Segment(open.id() + 2, lease, end, Segment.OPEN, open.replicas(), open.quorum());
    commit(
        new RollSegment(next, withdrawn),
        () -> {
          LOG.warn(
              "lease {} withdrew entries {} to {}, which no disks would take",
              lease,
              withdrawn.firstEntry(),
              end - 1);
          committed = new Ensemble(next, committed.streams());
          writer.withdrewBefore(end);
          withdrawing = false;
          rolling = false;
          writer.rolled();
        });
  }

  private void tryAgainLater() {
    rolling = false;
    loop.schedule(pause(), this::rollIfNeeded);
  }

  private void searchForDisks() {
    List<String> avoid =
        committed.replicasWhere(ReplicaStream::isSuspect).stream().map(NodeIdentity::name).toList();
    search
        .find(committed.replicasWhere(SegmentRoller::isWorthKeeping), avoid)
        .whenComplete((offer, failure) -> {
          lastSearchAt = loop.nanoTime();
          searchFailed = failure != null;
          if (failure == null && !closed && improves(offer)) {
            propose(offer);
          } else {
            tryAgainLater();
          }
        });
  }

  private boolean isSound() {
    int sound = 0;
    for (ReplicaStream stream : committed.streams()) {
      sound += isWorthKeeping(stream) ? 1 : 0;
    }
    return sound >= wantedCopies;
  }

  private static boolean isWorthKeeping(ReplicaStream stream) {
    return !stream.isAbandoned() && !stream.isSuspect() && !stream.isLeaving();
  }

  private Duration pause() {
    return committed.hasWorkingQuorum() ? PAUSE : URGENT_PAUSE;
  }

  private boolean improves(Disks offer) {
    wantedCopies = offer.wanted();

    notesMisses = offer.notesMisses();
    List<NodeIdentity> inUse = committed.replicasWhere(stream -> !stream.isAbandoned());
    return offer.disks().size() != committed.streams().size()
        || offer.quorum() != committed.segment().quorum()
        || !inUse.containsAll(offer.disks());
  }

  /** Every entry that is not yet acknowledged goes into the new segment, in order. */
  private void propose(Disks offer) {
    List<NodeIdentity> disks = offer.disks();
    long id = committed.segment().id() + 1;
    Segment next =
        new Segment(id, lease, acknowledgedEnd.getAsLong(), Segment.OPEN, disks, offer.quorum());
    var ensemble = new Ensemble(next, disks.stream().map(disk -> streamTo(disk, next)).toList());
    proposed = ensemble;
    commit(new RollSegment(next), () -> switchTo(ensemble));
  }

  private ReplicaStream streamTo(NodeIdentity disk, Segment next) {
    for (ReplicaStream stream : streams) {
      if (stream.replica().equals(disk) && !stream.isAbandoned()) {
        return stream;
      }
    }
    ReplicaStream stream = newStream.apply(next, disk);
    streams.add(stream);
    stream.sendEntries();
    stream.sendRound();
    return stream;
  }

  private void commit(RollSegment roll, Runnable whenAccepted) {
    if (closed) {
      return;
    }
    coordinator
        .call(roll, COMMIT_LIMIT)
        .whenComplete((rolled, failure) -> {
          if (failure != null) {
            loop.schedule(URGENT_PAUSE, () -> commit(roll, whenAccepted));
          } else if (rolled.accepted()) {
            roll.segments().forEach(history::opened);
            whenAccepted.run();
          } else {
            writer.fenced();
          }
        });
  }

  private void switchTo(Ensemble next) {
    if (next.segment().id() > 1) {
      LOG.info(
          "lease {} rolled its log at entry {} to {}",
          lease,
          next.segment().firstEntry(),
          next.segment().replicas().stream().map(NodeIdentity::name).toList());
    }
    streams.removeAll(next.streams());
    streams.forEach(ReplicaStream::abandon);
    streams.clear();
    streams.addAll(next.streams());
    committed = next;
    proposed = null;
    rolling = false;
    writer.rolled();
  }
}
