package io.tallow.wire.fair;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work that is under way. The rest waits here, where waiting costs nothing.
 *
 * <p>Each tenant has one line for each kind of work. The lines take turns, and none holds more than
 * is left free. When many lines wait, that leaves each only a place or two, and the longest would
 * catch up last. So a line may also hold half of its share of all who wait.
 *
 * <p>While at most half of the window is held, no line can be past its share. Places are then only
 * counted, and get their lines when the window fills. Use it on its loop.
 */
public final class Window {
  /** A line of queries that is this far behind serves its newest, since old ones get given up. */
  private static final long LONG_LINE_NANOS = Duration.ofMillis(50).toNanos();

  /** The same while the line has a passing cause. Its oldest can still be answered in time. */
  private static final long LONG_PASSING_LINE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Requests of one kind cost about the same, so that a small one never waits for large ones. */
  public enum Kind {
    WRITE,
    BACKLOG,
    QUERY,

    /**
     * A query that spans many regions. Such queries are few, and without them operators see nothing
     * of a whole fleet. So they keep their order, and go first until they hold half of a window.
     */
    SPREAD_QUERY,
    WIDE_QUERY;

    /** A large farm's regular batch is smaller than this. */
    private static final long BACKLOG_BYTES = 512 << 10;

    public static Kind ofWrite(Job job) {
      return job.receivedBytes() < BACKLOG_BYTES ? WRITE : BACKLOG;
    }

    boolean servesNewestWhenLong() {
      return this == QUERY || this == WIDE_QUERY;
    }
  }

  /** One request's part of the window. */
  public final class Place {
    private final String tenant;
    private final Kind kind;
    private final long amount;
    private final CompletableFuture<Place> granted;
    private @Nullable Line line;
    private Chain.@Nullable Link<?> withoutLine;
    private long askedAt;
    private boolean waited;
    private boolean taken;

    private Place(String tenant, Kind kind, long amount, boolean taken) {
      this.tenant = tenant;
      this.kind = kind;
      this.amount = amount;
      this.taken = taken;
      granted = taken ? CompletableFuture.completedFuture(this) : new CompletableFuture<>();
    }

    private Line line() {
      if (line == null) {
        line = lines.computeIfAbsent(new LineName(tenant, kind), Line::new);
      }
      return line;
    }

    /** Whether there was no room for it at first. */
    public boolean hasWaited() {
      return waited;
    }

    /** Calling it again does nothing. */
    public void release() {
      if (taken) {
        taken = false;
        hold(this, -amount);
        if (withoutLine == null || !withoutLine.remove()) {
          line().held -= amount;
          forgetIfIdle(line());
          dispatch();
        }
      }
    }
  }

  private record LineName(String tenant, Kind kind) {}

  private static final class Line {
    final LineName name;
    final SequencedSet<Place> waiting = new LinkedHashSet<>(0);
    long held;

    Line(LineName name) {
      this.name = name;
    }
  }

  private final Loop loop;
  private final String shortage;
  private final @Nullable Comparator<Line> order;
  private final Map<LineName, Line> lines = new HashMap<>();

  /** The lines in which someone waits, the next to be served first. */
  private final SequencedSet<Line> round = new LinkedHashSet<>();

  /** It is empty while anybody waits. */
  private final Chain<Place> placesWithoutLine = new Chain<>();

  private long capacity;
  private long ceiling = Long.MAX_VALUE;
  private long held;
  private long heldBySpread;
  private int waiters;
  private boolean dispatching;
  private long passesAt;

  /** {@code shortage} tells a request that gave up what it waited for. */
  public Window(Loop loop, long capacity, String shortage) {
    this(loop, capacity, shortage, null);
  }

  /** With {@code usedBy}, the tenant for which it is least goes first, and only equals go round. */
  public Window(
      Loop loop, long capacity, String shortage, @Nullable ToLongFunction<String> usedBy) {
    order =
        usedBy == null
            ? null
            : Comparator.comparingLong(line -> usedBy.applyAsLong(line.name.tenant()));
    this.loop = loop;
    this.capacity = capacity;
    this.shortage = shortage;
    passesAt = loop.nanoTime();
  }

  /**
   * Gives a place, at once if there is room. It fails if the job is stopped first, and with
   * OVERLOADED after the longest wait. Cancelling the future leaves the line.
   */
  public CompletableFuture<Place> enter(Job job, Kind kind, long amount, Duration longestWait) {
    boolean isRoomy = waiters == 0 && !dispatching && held + amount <= capacity / 2;
    Place place = new Place(job.tenant(), kind, amount, isRoomy);
    if (isRoomy) {
      hold(place, amount);
      place.withoutLine = placesWithoutLine.add(place);
      return place.granted;
    }
    for (Place earlier; (earlier = placesWithoutLine.poll()) != null; ) {
      earlier.line().held += earlier.amount;
    }
    return enterLine(place, job, longestWait);
  }

  private CompletableFuture<Place> enterLine(Place place, Job job, Duration longestWait) {
    Line line = place.line();
    if (!dispatching && line.waiting.isEmpty() && fits(place)) {
      grant(place);
      return place.granted;
    }
    place.waited = true;
    place.askedAt = loop.nanoTime();
    line.waiting.add(place);
    waiters++;
    round.add(line);
    Loop.Timer limit =
        loop.schedule(
            longestWait,
            () ->
                place.granted.completeExceptionally(
                    new TallowException(ErrorCode.OVERLOADED, shortage)));
    job.failOnStop(place.granted)
        .whenComplete((_, failure) -> {
          limit.cancel();
          if (failure != null) {
            leaveLine(place);
            forgetIfIdle(line);
          }
        });
    return place.granted;
  }

  /** Holds a place until the work ends. Cancelling the future cancels the wait, or the work. */
  public <T> CompletableFuture<T> run(
      Job job, Kind kind, long amount, Duration longestWait, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<Place> entered = enter(job, kind, amount, longestWait);
    CompletableFuture<T> result = new CompletableFuture<>();
    entered
        .thenCompose(place -> {
          CompletableFuture<T> started = start(work);
          Network.passCancel(result, started);
          return started.whenComplete((_, _) -> place.release());
        })
        .whenComplete((value, failure) -> {
          var _ = failure == null ? result.complete(value) : result.completeExceptionally(failure);
        });
    return entered.isDone() ? result : Network.passCancel(result, entered);
  }

  private static <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> work) {
    try {
      return work.get();
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  public void resize(long newCapacity) {
    boolean grown = newCapacity > capacity;
    capacity = newCapacity;
    if (grown) {
      dispatch();
    }
  }

  /** Lets any one line hold this much, but all lines together no more. */
  public void shareOut(long total) {
    ceiling = total;
    resize(2 * total);
  }

  /** Says that lines will form for a moment, and then drain. They keep their order meanwhile. */
  public void expectPassingLines() {
    passesAt = loop.nanoTime() + LONG_PASSING_LINE_NANOS;
  }

  public boolean hasWaiters() {
    return !round.isEmpty();
  }

  /** Counts the lines in which someone has waited for longer than this. */
  public long linesBehindBy(long nanos) {
    long now = loop.nanoTime();
    return round.stream().filter(line -> now - line.waiting.getFirst().askedAt > nanos).count();
  }

  public int waiters() {
    return waiters;
  }

  public long held() {
    return held;
  }

  private void dispatch() {
    if (dispatching) {
      return;
    }
    dispatching = true;
    for (Place next; (next = next()) != null; ) {
      round.addLast(next.line());
      leaveLine(next);
      grant(next);
    }
    dispatching = false;
  }

  private void hold(Place place, long amount) {
    held += amount;
    heldBySpread += place.kind == Kind.SPREAD_QUERY ? amount : 0;
  }

  private @Nullable Place next() {
    if (held >= capacity) {
      return null;
    }
    Collection<Line> inOrder = order == null ? round : round.stream().sorted(order).toList();
    if (2 * heldBySpread < capacity) {
      for (Line line : inOrder) {
        if (line.name.kind() == Kind.SPREAD_QUERY && fits(line.waiting.getFirst())) {
          return line.waiting.getFirst();
        }
      }
    }
    return nextOf(inOrder);
  }

  private @Nullable Place nextOf(Collection<Line> inOrder) {
    Place aboveItsShare = null;
    long now = loop.nanoTime();
    long longLine = passesAt - now > 0 ? LONG_PASSING_LINE_NANOS : LONG_LINE_NANOS;
    for (Line line : inOrder) {
      Place oldest = line.waiting.getFirst();
      boolean isLong = now - oldest.askedAt > longLine;
      Place place =
          isLong && line.name.kind().servesNewestWhenLong() ? line.waiting.getLast() : oldest;
      if (fits(place)) {
        if (line.held == 0 || line.held + place.amount <= shareOf(line)) {
          return place;
        }
        aboveItsShare = aboveItsShare == null ? place : aboveItsShare;
      }
    }
    return aboveItsShare;
  }

  private boolean fits(Place place) {
    long left = capacity - held - place.amount;
    Line line = place.line();
    return left >= 0
        && held + place.amount <= ceiling
        && (line.held == 0 || line.held + place.amount <= Math.max(left, shareOf(line)));
  }

  private long shareOf(Line line) {
    return line.waiting.isEmpty() ? 0 : capacity / 2 * line.waiting.size() / waiters;
  }

  private void grant(Place place) {
    place.taken = true;
    hold(place, place.amount);
    place.line().held += place.amount;
    place.granted.complete(place);
  }

  private void leaveLine(Place place) {
    waiters -= place.line().waiting.remove(place) ? 1 : 0;
    if (place.line().waiting.isEmpty()) {
      round.remove(place.line());
    }
  }

  private void forgetIfIdle(Line line) {
    if (line.held == 0 && line.waiting.isEmpty()) {
      lines.remove(line.name);
    }
  }
}
