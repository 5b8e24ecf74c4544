package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.model.Backoff;
import io.tallow.model.ClusterTime;
import io.tallow.procedure.Event;
import io.tallow.wire.Codec;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers changes into entries. One entry is in flight at a time, and the next takes everything
 * that happened meanwhile, so batches grow with the load and an idle leader adds no delay. An entry
 * costs far more than its contents, so what nobody is waiting for lingers until another needs one.
 */
final class EntryWriter {
  private static final int FULL = 2000;
  private static final Duration LINGER = Duration.ofMillis(100);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /** For an entry that has committed but was not applied, since one of its parts was lost. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** For an entry that is still on its way. A copy would queue behind it, and delay the next. */
  private static final Backoff UNDER_WAY =
      Backoff.doubling(Duration.ofSeconds(10), Duration.ofMinutes(2));

  private static final class Batch {
    final List<Change> changes = new ArrayList<>();
    final List<Event<Task>> events = new ArrayList<>();

    final List<Runnable> actions = new ArrayList<>();
    @Nullable Entry entry;
    volatile byte @Nullable [] encoded;
    int touched;
    int undecidedProposals;
    boolean isWanted;
    Loop.@Nullable Timer lingering;

    /** Any thread may call it, since a closed batch's changes and events stay as they are. */
    byte[] encode() {
      byte[] bytes = encoded;
      if (bytes == null) {
        bytes = Codec.encode(Objects.requireNonNull(entry));
        encoded = bytes;
      }
      return bytes;
    }

    int size() {
      return changes.size() + events.size();
    }

    boolean isEmpty() {
      return size() == 0 && actions.isEmpty();
    }
  }

  private final Term term;
  private final Consensus consensus;
  private final long termNumber;
  private final long author;
  private final LongSupplier unconfirmedSince;
  private final Supplier<@Nullable ClusterTime> time;
  private final Supplier<@Nullable LeaderTime> cut;
  private final Runnable beforeClosing;
  private final Runnable afterOverfull;
  private Batch open = new Batch();
  private @Nullable Batch inFlight;
  private Loop.@Nullable Timer retry;
  private long sequence;
  private boolean closeIsDue;
  private boolean atLeisure;

  EntryWriter(
      Term term,
      Consensus consensus,
      long termNumber,
      long sequence,
      LongSupplier unconfirmedSince,
      Supplier<@Nullable ClusterTime> time,
      Supplier<@Nullable LeaderTime> cut,
      Runnable beforeClosing,
      Runnable afterOverfull) {
    this.afterOverfull = afterOverfull;
    this.term = term;
    this.consensus = consensus;
    this.termNumber = termNumber;
    this.sequence = sequence;
    this.unconfirmedSince = unconfirmedSince;
    this.time = time;
    this.cut = cut;
    this.beforeClosing = beforeClosing;
    this.author = term.random().nextLong();
  }

  void add(Change change) {
    open.changes.add(change);
    added();
  }

  void add(Event<Task> event) {
    open.events.add(event);
    added();
  }

  /** Counts the regions or leases that a change has affected. */
  void touched(int count) {
    open.touched += count;
  }

  /**
   * Tenants' steps wait while this holds. One small change can send orders to all of a table's
   * regions, and a failover would queue behind those, so they count too.
   */
  boolean isFull() {
    return Math.max(open.size(), open.touched) >= FULL;
  }

  /**
   * Failovers wait while this holds. Applying a larger entry would keep the loop from probes for so
   * long that the leader would put off its verdicts on the remaining hosts.
   */
  boolean isOverfull() {
    return Math.max(open.size(), open.touched) >= 2 * FULL;
  }

  boolean isHuge() {
    return Math.max(open.size(), open.touched) >= 16 * FULL;
  }

  /** Runs the action once everything added so far has committed. */
  void afterCommit(Runnable action) {
    if (!open.isEmpty()) {
      afterBarrier(action);
    } else if (inFlight != null) {
      inFlight.actions.add(action);
    } else {
      term.soon(action);
    }
  }

  /**
   * Runs the action once an entry proposed after this call has committed. That proves that nobody
   * else has changed the state in the meantime, without any clock.
   */
  void afterBarrier(Runnable action) {
    open.actions.add(action);
    added();
  }

  /** What the work adds may wait a little for its entry. */
  void atLeisure(Runnable work) {
    atLeisure = true;
    try {
      work.run();
    } finally {
      atLeisure = false;
    }
  }

  @Nullable Entry proposed(byte[] bytes) {
    return inFlight != null && Arrays.equals(inFlight.encoded, bytes) ? inFlight.entry : null;
  }

  boolean wrote(Entry entry) {
    return entry.author() == author;
  }

  /** The entry in flight has committed. */
  void committed() {
    Batch done = Objects.requireNonNull(inFlight);
    inFlight = null;
    cancelRetry();
    done.actions.forEach(term::soon);
    closeSoon();
  }

  private void added() {
    if (!atLeisure) {
      want();
    } else if (open.lingering == null) {
      open.lingering = term.schedule(LINGER, this::want);
    }
  }

  private void want() {
    open.isWanted = true;
    closeSoon();
  }

  /** Closing is a task of its own, so that what one task adds is never split between entries. */
  private void closeSoon() {
    if (!closeIsDue && inFlight == null && open.isWanted) {
      closeIsDue = true;
      term.soon(this::close);
    }
  }

  private void close() {
    beforeClosing.run();
    if (isOverfull()) {
      term.soon(afterOverfull);
    }
    Batch batch = open;
    if (batch.lingering != null) {
      batch.lingering.cancel();
    }
    open = new Batch();
    inFlight = batch;
    closeIsDue = false;
    sequence++;
    batch.entry =
        new Entry(
            Committed.FORMAT,
            sequence,
            author,
            batch.changes,
            batch.events,
            unconfirmedSince.getAsLong(),
            null,
            time.get(),
            TimeUnit.NANOSECONDS.toMillis(term.environment().loop().wallNanos()),
            cut.get());
    propose(batch);
  }

  private void propose(Batch batch) {
    proposeAgain(UNDER_WAY.after(++batch.undecidedProposals), batch);
    consensus
        .propose(termNumber, batch::encode)
        .whenComplete((_, failure) -> {
          batch.undecidedProposals--;
          if (batch.equals(inFlight)) {
            proposeAgain(failure == null ? PATIENCE : RETRY_PAUSE, batch);
          }
        });
  }

  private void proposeAgain(Duration delay, Batch batch) {
    cancelRetry();
    retry = term.schedule(delay, () -> propose(batch));
  }

  private void cancelRetry() {
    if (retry != null) {
      retry.cancel();
    }
  }
}
