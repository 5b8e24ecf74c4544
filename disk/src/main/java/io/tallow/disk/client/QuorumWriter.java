package io.tallow.disk.client;

import io.tallow.disk.LogRecord;
import io.tallow.disk.LogWriter;
import io.tallow.disk.log.EntryFormat;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.LogPressure;
import io.tallow.wire.OpenLog;
import io.tallow.wire.Segment;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes a lease's log. It waits for its segment's quorum, and never for more (S10). */
final class QuorumWriter implements LogWriter, ReplicaStream.Owner, SegmentRoller.Writer {
  private static final int ENTRY_BYTES = 512 << 10;

  /** Fewer bytes than these cost less than their messages and their sync. */
  private static final int FEW_BYTES = 64 << 10;

  /**
   * In each check period, so many small entries may leave while another is under way. That covers
   * the collectors that send on the clock's tick, and adds little to a steady stream of writes.
   */
  private static final int EARLY_ENTRIES = 8;

  /** Single rows never leave early, since their messages would be nearly all of their cost. */
  private static final int LEAST_EARLY_BYTES = 1 << 10;

  private static final Duration IDLE_CHECK_PERIOD = Duration.ofMillis(400);
  private static final int CHECKS_UNTIL_UNUSED = 25;

  /** However busy the disks are, one that fails silently holds a request up for no longer. */
  private static final Duration LONGEST_WAIT_FOR_QUORUM = Duration.ofMillis(400);

  /** Just over a gateway's patience. Until then, other disks may be found. */
  private static final Duration OVERDUE_AFTER = Duration.ofMillis(3600);

  /** By then, each disk has been asked several times to take the entry from its reserve. */
  private static final Duration STUCK_AFTER = OVERDUE_AFTER.plusMillis(400);

  /**
   * A new replica counts as working until a request to it fails. So a writer whose entries are all
   * lost on the way could roll from disk to disk for ever, and always seem to have a quorum.
   */
  private static final int MOST_ROLLS_WITHOUT_PROGRESS = 1;

  private record Append(long entry, long since, long dueAt, CompletableFuture<Long> result) {}

  private record Round(long number, long since, CompletableFuture<Done> result) {}

  private final Loop loop;

  private final long lease;
  private final long mostLagBytes;
  private final Backlog backlog = new Backlog();
  private final SegmentRoller segments;
  private final RestingReplica spare;
  private final ReplicaPressures pressures;
  private final CompletableFuture<Done> ended = new CompletableFuture<>();
  private final Queue<Append> appends = new ArrayDeque<>();
  private final HeldAppends held;
  private final Queue<Round> rounds = new ArrayDeque<>();
  private final UsualDelay roundDelay = waitOfAtLeast(Duration.ofMillis(3));

  /** The least is longer than a burst of writes takes, which one more copy would only prolong. */
  private final UsualDelay appendDelay = waitOfAtLeast(Duration.ofMillis(8));

  private final List<LogRecord> gathered = new ArrayList<>();
  private final Runnable sendWhenDue = this::sendDue;
  private long gatheredBytes;
  private boolean gathering;
  private boolean sendDue;
  private long acknowledgedEnd;
  private long latestRound;
  private long idleChecks;
  private int earlyEntries;
  private int rollsWithoutProgress;

  QuorumWriter(
      Loop loop, Network network, CoordinatorClient coordinator, long lease, long mostLagBytes) {
    this.mostLagBytes = mostLagBytes;
    this.loop = loop;

    this.lease = lease;
    this.segments =
        new SegmentRoller(
            loop,
            coordinator,
            new DiskSearch(network, coordinator, lease),
            lease,
            this,
            () -> acknowledgedEnd,
            (segment, disk) -> new ReplicaStream(loop, network, this, backlog, segment, disk));
    this.held = new HeldAppends(loop);
    this.spare = new RestingReplica(loop, backlog, segments.streams());
    this.pressures = new ReplicaPressures(network, lease, segments);
  }

  private static UsualDelay waitOfAtLeast(Duration least) {
    return new UsualDelay(least, least, LONGEST_WAIT_FOR_QUORUM);
  }

  void start() {
    if (!ended.isDone()) {
      earlyEntries = 0;
      checkReplicas();
      pressures.refresh();
      segments.rollIfNeeded();
      loop.scheduleOnTick(IDLE_CHECK_PERIOD, this::start);
    }
  }

  /** A log that nobody uses asks its replicas in turn, which saves most of the messages. */
  private void checkReplicas() {
    List<ReplicaStream> streams = segments.streams();
    boolean inTurn = ++idleChecks > CHECKS_UNTIL_UNUSED;
    for (int i = 0; i < streams.size(); i++) {
      if (!inTurn || idleChecks % streams.size() == i || !streams.get(i).isWorking()) {
        streams.get(i).checkIfIdle();
      }
    }
  }

  @Override
  public CompletableFuture<Long> append(List<LogRecord> records, long holdNanos) {
    if (ended.isDone()) {
      return CompletableFuture.failedFuture(endedError());
    }
    long now = loop.nanoTime();
    Append append = new Append(backlog.endEntry(), now, now + holdNanos, new CompletableFuture<>());
    appends.add(append);
    idleChecks = 0;
    for (LogRecord record : records) {
      gathered.add(record);
      gatheredBytes += record.payload().length;
    }
    gathering = true;
    if (gatheredBytes >= ENTRY_BYTES) {
      sendGathered();
    } else {
      sendAfterThisTurn();
    }
    return append.result();
  }

  /**
   * Appends that arrive in the same turn of the loop share an entry. Once many small ones have
   * arrived while entries were under way, they wait for the acknowledgement and share the next
   * entry too.
   */
  private void sendAfterThisTurn() {
    if (!gathering || sendDue) {
      return;
    }
    boolean isEarly = acknowledgedEnd < backlog.endEntry() && gatheredBytes < FEW_BYTES;
    if (!isEarly || (earlyEntries < EARLY_ENTRIES && gatheredBytes >= LEAST_EARLY_BYTES)) {
      earlyEntries += isEarly ? 1 : 0;
      sendDue = true;
      loop.execute(sendWhenDue);
    }
  }

  private void sendDue() {
    sendDue = false;
    sendGathered();
  }

  private void sendGathered() {
    if (gathering && !ended.isDone()) {
      backlog.add(EntryFormat.encode(lease, backlog.endEntry(), gathered));
      gathering = false;
      gathered.clear();
      gatheredBytes = 0;
      segments.streams().forEach(ReplicaStream::sendEntries);
      spare.feedIfFarBehind();
      awaitOldest();
    }
  }

  @Override
  public CompletableFuture<Done> confirmOpen() {
    if (ended.isDone()) {
      return CompletableFuture.failedFuture(endedError());
    }
    Round round = new Round(++latestRound, loop.nanoTime(), new CompletableFuture<>());
    rounds.add(round);
    idleChecks = 0;
    segments.streams().forEach(ReplicaStream::sendRound);
    awaitOldest();
    return round.result();
  }

  @Override
  public @Nullable OpenLog openLog() {
    return ended.isDone() ? null : segments.openLog();
  }

  int syncsNeeded() {
    return segments.syncsNeeded();
  }

  boolean notesMisses() {
    return segments.notesMisses();
  }

  private void awaitOldest() {
    if (!rounds.isEmpty()) {
      spare.awaitUntil(rounds.element().since() + roundDelay.limitNanos());
    }
    if (!appends.isEmpty()) {
      spare.awaitUntil(appends.element().since() + appendDelay.limitNanos());
    }
  }

  @Override
  public long round() {
    return latestRound;
  }

  @Override
  public long acknowledgedEnd() {
    return acknowledgedEnd;
  }

  @Override
  public boolean wasAnyPromptSince(long time) {
    return segments.streams().stream().anyMatch(stream -> stream.wasPromptSince(time));
  }

  @Override
  public void streamChanged() {
    if (ended.isDone()) {
      return;
    }
    long syncedEnd = segments.syncedEnd();
    if (syncedEnd > acknowledgedEnd) {
      acknowledgedEnd = syncedEnd;
      rollsWithoutProgress = 0;
    }
    long confirmedRound = segments.vouchedRound();
    trimBacklog();
    segments.rollIfNeeded();
    boolean answered = false;
    if (!appends.isEmpty() && appends.element().entry() < acknowledgedEnd) {
      appendDelay.add(loop.nanoTime() - appends.element().since());
      answered = true;
    }
    if (!rounds.isEmpty() && rounds.element().number() <= confirmedRound) {
      roundDelay.add(loop.nanoTime() - rounds.element().since());
      answered = true;
    }
    while (!appends.isEmpty() && appends.element().entry() < acknowledgedEnd) {
      Append append = appends.remove();
      held.add(append.result(), append.entry(), append.dueAt());
    }
    held.release();
    while (!rounds.isEmpty() && rounds.element().number() <= confirmedRound) {
      rounds.remove().result().complete(Done.DONE);
    }
    if (answered) {
      sendAfterThisTurn();
      spare.answered(segments.syncsNeeded());
      awaitOldest();
    }
  }

  @Override
  public void rolled() {
    rollsWithoutProgress = acknowledgedEnd < backlog.endEntry() ? rollsWithoutProgress + 1 : 0;
    spare.wake();
    streamChanged();
  }

  private void trimBacklog() {
    long unacknowledged = backlog.bytesFrom(acknowledgedEnd);
    long needed = acknowledgedEnd;
    for (ReplicaStream stream : segments.streams()) {
      if (backlog.bytesFrom(stream.syncedEnd()) - unacknowledged > mostLagBytes) {
        stream.abandon();
      }
      if (!stream.isAbandoned()) {
        needed = Math.min(needed, stream.syncedEnd());
      }
    }
    backlog.discardBefore(needed);
  }

  @Override
  public long pendingBytes() {
    return gatheredBytes + backlog.bytesFrom(acknowledgedEnd);
  }

  @Override
  public boolean lacksRoom() {
    return segments.lacksRoom();
  }

  @Override
  public LogPressure pressure() {
    return pressures.total();
  }

  @Override
  public boolean isOverdue() {
    return hasWaitedForRoom(OVERDUE_AFTER);
  }

  @Override
  public boolean isStuck() {
    return hasWaitedForRoom(STUCK_AFTER);
  }

  private boolean hasWaitedForRoom(Duration time) {
    return lacksRoom()
        && !appends.isEmpty()
        && loop.nanoTime() - appends.element().since() > time.toNanos();
  }

  @Override
  public long endEntries() {
    sendGathered();
    return backlog.endEntry();
  }

  /**
   * Replicas that lack those entries get empty ones. A coordinator on an older folder knows nothing
   * of the withdrawal, and would take a gap as proof that all before it had been flushed.
   */
  @Override
  public void withdrewBefore(long entry) {
    for (; acknowledgedEnd < entry; acknowledgedEnd++) {
      backlog.replace(acknowledgedEnd, EntryFormat.encode(lease, acknowledgedEnd, List.of()));
    }
    while (!appends.isEmpty() && appends.element().entry() < entry) {
      Append append = appends.remove();
      held.add(append.result(), WITHDRAWN, append.since());
    }
    held.release();
  }

  @Override
  public void learn(List<Segment> committed) {
    segments.history().told(committed);
  }

  @Override
  public List<Segment> segments() {
    return segments.history().all();
  }

  @Override
  public boolean isReplicated() {
    return segments.streams().size() > 1;
  }

  @Override
  public boolean reachesDisks() {
    return segments.reachesDisks() && rollsWithoutProgress <= MOST_ROLLS_WITHOUT_PROGRESS;
  }

  @Override
  public CompletableFuture<Done> ended() {
    return ended;
  }

  @Override
  public void fenced() {
    close();
  }

  @Override
  public void close() {
    segments.close();
    ended.complete(Done.DONE);
    held.failAll(endedError());
    while (!appends.isEmpty()) {
      appends.remove().result().completeExceptionally(endedError());
    }
    while (!rounds.isEmpty()) {
      rounds.remove().result().completeExceptionally(endedError());
    }
  }

  private TallowException endedError() {
    return new TallowException(ErrorCode.UNAVAILABLE, "the log of lease " + lease + " has ended");
  }
}
