package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.wire.ChangeId;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.TryMark;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the batches that a region has lately logged, by which it takes each batch once however
 * often a gateway sends it (S9).
 *
 * <p>Ids reach the next owner in the log, and in the manifest once their rows are flushed. A batch
 * is remembered until its gateway has given up on it. Clocks decide only when to forget: the region
 * also keeps the latest {@link TryMark} that it has forgotten, and answers UNKNOWN to a resend
 * whose unanswered try is no later than that.
 *
 * <p>A first try costs one entry at the end of a queue. That queue is searched only for a batch
 * whose serial is no higher than another from its gateway.
 */
public final class RecentBatches {
  private static final long SLACK_NANOS = Duration.ofSeconds(1).toNanos();

  /** Several times a gateway's patience. It stands in where an earlier owner's clock is unknown. */
  private static final long INHERITED_NANOS = Duration.ofSeconds(10).toNanos();

  /** Far more than all gateways' credit lets them have under way. It bounds the manifest. */
  private static final int MOST_STORED = 1 << 15;

  private static final TryMark NOTHING = new TryMark(0, Long.MIN_VALUE);

  private record Entry(ChangeId id, TryMark mark) {}

  private final long epoch;
  private final Deque<Entry> stored = new ArrayDeque<>(0);
  private final Deque<Entry> beingLogged = new ArrayDeque<>(0);

  /** The batches whose resend was taken or finally refused, so that a first try must not follow. */
  private final Deque<Entry> overtaken = new ArrayDeque<>(0);

  private final Long2LongMap highestSerials = new Long2LongOpenHashMap(0);
  private TryMark forgotten = NOTHING;
  private TryMark forgottenOfEarlierEpochs = NOTHING;
  private long inheritedUntil = Long.MAX_VALUE;

  RecentBatches(long epoch) {
    this.epoch = epoch;
  }

  /**
   * Starts afresh from a manifest's section. A split's children thus know their parent's batches. A
   * restored region may begin below its backup's epoch, and ignores such a section.
   */
  void load(byte[] section) {
    stored.clear();
    forgotten = NOTHING;
    forgottenOfEarlierEpochs = NOTHING;
    ByteBuffer bytes = ByteBuffer.wrap(section);
    if (bytes.hasRemaining() && bytes.getLong() < epoch) {
      noteForgotten(readMark(bytes));
      while (bytes.hasRemaining()) {
        add(stored, new Entry(new ChangeId(bytes.getLong(), bytes.getLong()), readMark(bytes)));
      }
    }
  }

  /** Notes a change that an earlier owner logged. */
  void replayed(Change change, long loggedUnder) {
    Entry entry = entryOf(change, loggedUnder);
    if (entry != null) {
      add(stored, entry);
      forgetUpTo(new TryMark(loggedUnder, change.notAfter() - INHERITED_NANOS), loggedUnder);
    }
  }

  void opened(long now) {
    inheritedUntil = now + INHERITED_NANOS;
  }

  void began(Change change) {
    Entry entry = entryOf(change, epoch);
    if (entry != null) {
      add(beingLogged, entry);
    }
  }

  private void add(Deque<Entry> entries, Entry entry) {
    entries.add(entry);
    highestSerials.mergeLong(entry.id.sender(), entry.id.serial(), Math::max);
  }

  /** Changes become durable in the order in which they began. */
  void logged(Change change) {
    if (isBatch(change)) {
      stored.add(beingLogged.remove());
    }
  }

  /** Changes are withdrawn in the order in which they began, too. */
  void withdrawn(Change change) {
    if (isBatch(change)) {
      beingLogged.remove();
    }
  }

  /**
   * Gives the answer that the batch's other tries dictate, or null if none of them was taken.
   *
   * @param unanswered null unless this try is a resend
   * @param firstInEpoch if true, what this owner has stored and forgotten cannot be this batch
   */
  public @Nullable Outcome outcomeOfOtherTries(
      ChangeId id, @Nullable TryMark unanswered, boolean firstInEpoch) {
    boolean mayBeKnown = id.serial() <= highestSerials.get(id.sender());
    if (mayBeKnown && holds(stored, id)) {
      return Outcome.DONE;
    } else if (mayBeKnown && holds(beingLogged, id)) {
      return Outcome.BUSY;
    } else if (unanswered == null) {
      return holds(overtaken, id) ? Outcome.UNKNOWN : null;
    } else if (!unanswered.isAfter(firstInEpoch ? forgottenOfEarlierEpochs : forgotten)) {
      return Outcome.UNKNOWN;
    }
    return holds(overtaken, id) ? Outcome.STALE_SCHEMA : null;
  }

  /** Rules out the earlier tries of a resend, which may be on their way until its deadline. */
  public void overtake(ChangeId id, long notAfter) {
    overtaken.add(new Entry(id, new TryMark(epoch, notAfter)));
  }

  /** Forgets the batches whose deadlines have passed. */
  public void expire(long now) {
    TryMark passed = new TryMark(epoch, now - SLACK_NANOS);
    forgetUpTo(passed, now > inheritedUntil ? 0 : epoch);
    while (!overtaken.isEmpty() && passed.isAfter(overtaken.getFirst().mark)) {
      overtaken.remove();
    }
  }

  /** Gives a flush the ids of the batches that it covers, unless no batch has ever had one. */
  public void handTo(RegionStore.Rewrite flush, long now) {
    expire(now);
    if (!stored.isEmpty() || forgotten.isAfter(NOTHING)) {
      flush.put(Section.RECENT_BATCHES, toSection());
    }
  }

  byte[] toSection() {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (3 + 4 * stored.size()));
    writeMark(bytes.putLong(epoch), forgotten);
    for (Entry entry : stored) {
      writeMark(bytes.putLong(entry.id.sender()).putLong(entry.id.serial()), entry.mark);
    }
    return bytes.array();
  }

  private void forgetUpTo(TryMark limit, long fromEpoch) {
    while (!stored.isEmpty()) {
      TryMark oldest = stored.getFirst().mark;
      if (stored.size() <= MOST_STORED && (oldest.epoch() < fromEpoch || oldest.isAfter(limit))) {
        return;
      }
      stored.remove();
      noteForgotten(oldest);
    }
  }

  private void noteForgotten(TryMark mark) {
    forgotten = mark.isAfter(forgotten) ? mark : forgotten;
    if (mark.epoch() < epoch && mark.isAfter(forgottenOfEarlierEpochs)) {
      forgottenOfEarlierEpochs = mark;
    }
  }

  private static boolean holds(Deque<Entry> entries, ChangeId id) {
    return !entries.isEmpty() && entries.reversed().stream().anyMatch(entry -> entry.id.equals(id));
  }

  private static boolean isBatch(Change change) {
    return change.id() != null && change.kind() == Change.Kind.ROWS;
  }

  private static @Nullable Entry entryOf(Change change, long epoch) {
    return isBatch(change)
        ? new Entry(Objects.requireNonNull(change.id()), new TryMark(epoch, change.notAfter()))
        : null;
  }

  private static TryMark readMark(ByteBuffer bytes) {
    return new TryMark(bytes.getLong(), bytes.getLong());
  }

  private static void writeMark(ByteBuffer bytes, TryMark mark) {
    bytes.putLong(mark.epoch()).putLong(mark.notAfter());
  }
}
