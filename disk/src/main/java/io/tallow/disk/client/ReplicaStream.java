package io.tallow.disk.client;

import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.AppendEntries;
import io.tallow.wire.DiskRequest.AppendStatus;
import io.tallow.wire.DiskRequest.ConfirmOpen;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.List;

/**
 * Feeds one boot of one disk node with a log's entries, in order, at that node's own pace. After a
 * failure it starts again from the last entry known to be synced.
 */
final class ReplicaStream {
  /** The writer, as its streams see it. */
  interface Owner {
    /** Returns the latest round of S13. Whatever is sent now began after it was asked for. */
    long round();

    long acknowledgedEnd();

    boolean wasAnyPromptSince(long time);

    /** Whether entries have waited past their writes' deadlines for disks that refuse them. */
    boolean isOverdue();

    void streamChanged();

    void fenced();
  }

  private static final int WINDOW = 4;
  private static final int REQUEST_BYTES = 2 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Backoff TIMEOUTS = Backoff.doubling(TIMEOUT, Duration.ofSeconds(8));
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** A busy disk gets about two seconds of tries: when all are busy, rolling only adds work. */
  private static final int MOST_REFUSALS = 20;

  /** When no replica does better, they get four seconds or more. */
  private static final int MOST_TIMEOUTS = 3;

  /** A replica that answers within this time is much better off than one that times out. */
  private static final long PROMPT_NANOS = TIMEOUT.toNanos() / 4;

  /** One quick answer among slow ones is luck. */
  private static final long SLOW_MEMORY_NANOS = TIMEOUT.toNanos() * 4;

  private final Loop loop;
  private final Destination destination;
  private final Owner owner;
  private final Backlog backlog;
  private final long lease;
  private final NodeIdentity replica;
  private final long runStart;
  private final boolean onlyCopy;

  private long syncedEnd;
  private long sentEnd;
  private long askedRound;
  private long vouchedRound;
  private boolean sentLately;

  /** While it rests, it is sent entries only up to {@link #dueEnd}. */
  private boolean resting;

  private boolean sparedRounds;

  private long dueEnd;

  /** Counts restarts of the stream, so that the failures of one window count once. */
  private int attempt;

  private int appendsInFlight;
  private boolean confirming;
  private int failures;
  private int timeouts;
  private int refusals;

  /** When the last request left that it answered with nothing older unanswered. */
  private long progressAt;

  private long slowUntil;

  /** Whether it has let a request time out while another replica was prompt. */
  private boolean outrun;

  /** Whether its disk has said that it is full or failing, and has not since taken an append. */
  private boolean outOfUse;

  private boolean pausing;
  private AppendStatus acceptance = AppendStatus.ACCEPTED;
  private boolean abandoned;

  ReplicaStream(
      Loop loop,
      Network network,
      Owner owner,
      Backlog backlog,
      Segment segment,
      NodeIdentity replica) {
    this.loop = loop;
    this.destination = network.destination(replica.address());
    this.owner = owner;
    this.backlog = backlog;
    this.lease = segment.lease();
    this.replica = replica;
    this.runStart = segment.firstEntry();
    this.onlyCopy = segment.replicas().size() == 1;
    this.syncedEnd = runStart;
    this.sentEnd = runStart;
    this.slowUntil = loop.nanoTime();
    this.progressAt = slowUntil - 1;
  }

  NodeIdentity replica() {
    return replica;
  }

  long syncedEnd() {
    return syncedEnd;
  }

  long sentEnd() {
    return sentEnd;
  }

  boolean isBehind(ReplicaStream other) {
    return syncedEnd == other.syncedEnd
        ? vouchedRound < other.vouchedRound
        : syncedEnd < other.syncedEnd;
  }

  long vouchedRound() {
    return vouchedRound;
  }

  boolean wasPromptSince(long time) {
    return progressAt - time >= 0 && loop.nanoTime() - slowUntil >= 0;
  }

  /** Whether another disk would do better. This one may yet recover. */
  boolean isSuspect() {
    return !abandoned
        && (outrun
            || failures - timeouts > 1
            || timeouts > MOST_TIMEOUTS
            || refusals > MOST_REFUSALS);
  }

  boolean isWorking() {
    return !abandoned && !isSuspect() && timeouts == 0;
  }

  boolean isOutOfUse() {
    return outOfUse;
  }

  boolean isLeaving() {
    return acceptance == AppendStatus.ACCEPTED_LEAVING;
  }

  /** Whether its journal may be long. A replica that is leaving has no way to say so. */
  boolean mayPress() {
    return !abandoned && acceptance != AppendStatus.ACCEPTED;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** Stops for good. What the replica has synced and vouched for so far still counts. */
  void abandon() {
    abandoned = true;
  }

  void rest() {
    resting = true;
    dueEnd = backlog.endEntry();
  }

  void spareRounds() {
    sparedRounds = true;
  }

  void wake() {
    resting = false;
    sparedRounds = false;
    resume();
  }

  /** Sends the entries that were held back while it rested. */
  void catchUp() {
    dueEnd = backlog.endEntry();
    sendEntries();
  }

  void sendEntries() {
    long end = resting ? dueEnd : backlog.endEntry();
    int window = failures == 0 && refusals == 0 ? WINDOW : 1;
    while (!abandoned && !pausing && appendsInFlight < window && sentEnd < end) {
      sendAppend(backlog.from(sentEnd, REQUEST_BYTES));
    }
  }

  private void sendAppend(List<byte[]> entries) {
    boolean overdue = outOfUse && !entries.isEmpty() && owner.isOverdue();
    AppendEntries request =
        new AppendEntries(
            lease,
            replica.bootId(),
            runStart,
            sentEnd,
            entries,
            onlyCopy,
            overdue,
            owner.acknowledgedEnd());
    sentEnd += entries.size();
    appendsInFlight++;
    new Call(overdue ? Kind.OVERDUE_APPEND : Kind.APPEND, entries.isEmpty() ? syncedEnd : sentEnd)
        .send(request, timeouts == 0 ? TIMEOUT : TIMEOUTS.after(timeouts + 1));
  }

  /** Asks the replica to vouch for the latest round, unless it is being asked already. */
  void sendRound() {
    if (!sparedRounds && askedRound < owner.round()) {
      sendConfirmation();
    }
  }

  /** Keeps an idle writer aware of failed, restarted and fenced replicas (S11). */
  void checkIfIdle() {
    catchUp();
    if (outOfUse && !abandoned && appendsInFlight == 0 && sentEnd == backlog.endEntry()) {
      sendAppend(List.of());
    } else if (!sentLately) {
      sendConfirmation();
    }
    sentLately = false;
  }

  private void sendConfirmation() {
    if (!abandoned && !confirming) {
      confirming = true;
      askedRound = owner.round();
      new Call(Kind.CONFIRMATION, syncedEnd)
          .send(new ConfirmOpen(lease, replica.bootId()), TIMEOUT);
    }
  }

  private enum Kind {
    CONFIRMATION,
    APPEND,
    OVERDUE_APPEND
  }

  /** One request under way, and what its acceptance would show. */
  private final class Call implements Destination.Receiver<AppendStatus> {
    final Kind kind;
    final long endEntry;
    final int sentInAttempt = attempt;
    final long round = owner.round();
    final long sentAt = loop.nanoTime();

    Call(Kind kind, long endEntry) {
      this.kind = kind;
      this.endEntry = endEntry;
    }

    void send(DiskRequest<AppendStatus> request, Duration timeout) {
      sentLately = true;
      destination.send(request, sentAt, sentAt + timeout.toNanos(), this);
    }

    @Override
    public void answered(AppendStatus status) {
      if (!abandoned) {
        take(status, this, end());
        owner.streamChanged();
      }
    }

    @Override
    public void failed(Throwable cause) {
      if (!abandoned) {
        if (end()) {
          retry(cause, sentAt);
        }
        owner.streamChanged();
      }
    }

    /** Gives false if the stream has started again since this was sent. */
    private boolean end() {
      long now = loop.nanoTime();
      if (now - sentAt > PROMPT_NANOS) {
        slowUntil = now + SLOW_MEMORY_NANOS;
      }
      boolean current = sentInAttempt == attempt;
      if (current && kind == Kind.CONFIRMATION) {
        confirming = false;
      } else if (current) {
        appendsInFlight--;
      }
      return current;
    }
  }

  private void take(AppendStatus verdict, Call call, boolean current) {
    switch (verdict) {
      case ACCEPTED, ACCEPTED_LEAVING, ACCEPTED_PRESSING -> {
        outOfUse &= call.kind != Kind.APPEND;
        // A node whose disk hangs still confirms, so only progress clears it of suspicion.
        if (!outOfUse && (call.endEntry > syncedEnd || syncedEnd == backlog.endEntry())) {
          progressAt = call.sentAt;
          outrun = false;
          failures = 0;
          timeouts = 0;
          refusals = 0;
        }
        acceptance = verdict;
        syncedEnd = Math.max(syncedEnd, call.endEntry);
        sentEnd = Math.max(sentEnd, syncedEnd);
        // An append counts as a round too (S13).
        vouchedRound = Math.max(vouchedRound, call.round);
      }
      case GAP -> {
        if (current) {
          rewind();
        }
      }
      case RESTARTED -> abandon();
      case FENCED -> owner.fenced();
    }
    resume();
  }

  private void retry(Throwable cause, long sentAt) {
    boolean busy = cause instanceof TallowException error && error.code() == ErrorCode.OVERLOADED;
    if (busy) {
      refusals++;
    } else {
      failures++;
      outOfUse |= cause instanceof TallowException;
    }
    if (cause instanceof CallFailure failure && failure.kind() == CallFailure.Kind.TIMED_OUT) {
      timeouts++;
      outrun |= owner.wasAnyPromptSince(sentAt);
    }
    rewind();
    if (failures == 1 && !busy) {
      resume();
      sendConfirmation();
    } else if (!pausing) {
      pausing = true;
      loop.schedule(
          RETRY_PAUSE,
          () -> {
            pausing = false;
            resume();
          });
    }
  }

  private void rewind() {
    attempt++;
    appendsInFlight = 0;
    confirming = false;
    sentEnd = syncedEnd;
    askedRound = vouchedRound;
  }

  private void resume() {
    sendEntries();

    if (vouchedRound < owner.round() && !pausing) {
      sendRound();
    }
  }
}
