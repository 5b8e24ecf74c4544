package io.tallow.bench.fleet;

import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.TextTable;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** What happened in each second of a run. Thread-safe. */
final class Timeline {
  /** So many calm seconds running are calm. */
  static final int CALM_SECONDS = 3;

  static final String HEADINGS =
      "time      writes queries refused no-reply given-up  p99 ms behind  cores generator";

  /** What is counted or sampled in a second. Those of several generators add up. */
  public enum Count {
    /** Batches acknowledged. */
    WRITES,
    QUERIES,
    REFUSED,
    NO_REPLY,
    GIVEN_UP,
    /** Queries that were due in this second, and have no answer yet. */
    WAITING,
    /** Collectors that were 2 s behind at its end. */
    BEHIND,
    /** The processor time of the nodes, and of their launchers. */
    NODE_MICROS,
    /** The share of the commands and supervisors that start nodes. */
    LAUNCHER_MICROS,
    GENERATOR_MICROS
  }

  /** A second as it is saved, with the compressed latencies of the requests that were due in it. */
  public record Saved(Map<Count, Long> counts, byte[] latencies) {}

  private record Second(Map<Count, Long> counts, Histogram latencies) {
    Second() {
      this(new ConcurrentHashMap<>(), new SynchronizedHistogram(2));
    }
  }

  private static final Second EMPTY = new Second();

  private final Map<Long, Second> seconds = new ConcurrentHashMap<>();
  private final int calmMillis;

  Timeline(int calmMillis) {
    this.calmMillis = calmMillis;
  }

  void record(long due, long answered) {
    of(due / Clock.SECOND).latencies().recordValue(Math.max(0, answered - due));
  }

  void add(long time, Count count, long amount) {
    of(time / Clock.SECOND).counts().merge(count, amount, Long::sum);
  }

  Map<Long, Saved> pack() {
    var packed = new TreeMap<Long, Saved>();
    seconds.forEach((second, figures) ->
        packed.put(
            second,
            new Saved(Map.copyOf(figures.counts()), FleetResult.pack(figures.latencies().copy()))));
    return packed;
  }

  void add(Map<Long, Saved> packed) {
    packed.forEach((second, saved) -> {
      of(second).latencies().add(FleetResult.unpack(saved.latencies()));
      saved.counts().forEach((count, amount) -> add(second * Clock.SECOND, count, amount));
    });
  }

  /** The mean for a second, between two times. */
  double rate(Count count, long from, long to) {
    return span(from, to).map(second -> count(second, count)).average().orElse(Double.NaN);
  }

  long sum(Count count, long from, long to) {
    return span(from, to).map(second -> count(second, count)).sum();
  }

  long total(Count count) {
    return seconds.keySet().stream().mapToLong(second -> count(second, count)).sum();
  }

  long most(Count count, long from, long to) {
    return span(from, to).map(second -> count(second, count)).max().orElse(0);
  }

  /** Of all requests that were due between two times. One that still waits is the slowest. */
  double percentileMillis(double percentile, long from, long to) {
    var all = new Histogram(2);
    span(from, to)
        .forEach(second -> {
          long waiting = count(second, Count.WAITING);
          all.add(seconds.getOrDefault(second, EMPTY).latencies().copy());
          if (waiting > 0) {
            all.recordValueWithCount(
                Math.max(calmMillis * 1000L, Clock.now() - (second + 1) * Clock.SECOND), waiting);
          }
        });
    return all.getValueAtPercentile(percentile) / 1e3;
  }

  /** Of all requests that were due while the fault lasted. */
  double p99Millis(Fault fault) {
    return percentileMillis(99, fault.since(), fault.end() + Clock.SECOND);
  }

  /** The load reaches every region each second, so this covers those that are not probed. */
  double slowestSeconds(Fault fault) {
    return percentileMillis(100, fault.since(), fault.end() + Clock.SECOND) / 1e3;
  }

  /** The seconds from a fault until calm. If calm was not seen, they are only a lower bound. */
  record Unrest(double seconds, boolean hasEnded) {
    Unrest worse(Unrest other) {
      return new Unrest(Math.max(seconds, other.seconds), hasEnded && other.hasEnded);
    }

    @Override
    public String toString() {
      return (hasEnded ? "" : ">") + TextTable.format(seconds);
    }
  }

  /** The worst among these, by all seconds that have settled. */
  Unrest unrestAfter(List<Fault> faults) {
    return faults.stream().map(this::unrestAfter).reduce(Unrest::worse).orElseThrow();
  }

  /** A lull in the middle of the fault is no calm, and nor is the end of the load. */
  private Unrest unrestAfter(Fault fault) {
    long watched =
        span(fault.end(), Clock.now() - Sampler.SETTLING)
            .takeWhile(second -> !isIdle(second))
            .map(second -> (second + 1) * Clock.SECOND)
            .max()
            .orElse(fault.end());
    OptionalLong calm = calm(endOfLastLapse(fault.since(), fault.end() + Clock.SECOND), watched);
    long end = calm.orElseGet(() -> endOfLastLapse(fault.since(), watched));
    return new Unrest((end - fault.since()) / 1e6, calm.isPresent());
  }

  private long endOfLastLapse(long from, long to) {
    return span(from, to)
        .filter(second -> !isCalm(second))
        .map(second -> (second + 1) * Clock.SECOND)
        .max()
        .orElse(from);
  }

  private boolean isIdle(long second) {
    return seconds.getOrDefault(second, EMPTY).latencies().getTotalCount() == 0 && isCalm(second);
  }

  boolean isCalm(long second) {
    return keepsUp(second, calmMillis);
  }

  private boolean keepsUp(long second, int millis) {
    return count(second, Count.BEHIND) == 0 && p99Millis(second) < millis;
  }

  /** When the first calm between two times began. */
  OptionalLong calm(long from, long to) {
    return firstRun(from, to, calmMillis);
  }

  /** As {@link #calm}, but with a p99 of up to a second. It tells a long tail from a collapse. */
  OptionalLong caughtUp(long from, long to) {
    return firstRun(from, to, Math.max(calmMillis, 1000));
  }

  private OptionalLong firstRun(long from, long to, int millis) {
    int running = 0;
    for (long second : span(from, to).toArray()) {
      running = keepsUp(second, millis) ? running + 1 : 0;
      if (running == CALM_SECONDS) {
        return OptionalLong.of(Math.max(from, (second + 1 - running) * Clock.SECOND));
      }
    }
    return OptionalLong.empty();
  }

  /** When the first second between two times that was not calm began. */
  OptionalLong lapse(long from, long to) {
    return span(from, to)
        .filter(second -> !isCalm(second))
        .map(second -> second * Clock.SECOND)
        .findFirst();
  }

  double calmShare(long from, long to) {
    return span(from, to).map(second -> isCalm(second) ? 1 : 0).average().orElse(Double.NaN);
  }

  List<String> lines() {
    return seconds.keySet().stream().sorted().map(this::line).toList();
  }

  String line(long second) {
    return String.format(
        Locale.ROOT,
        "%s %7d %7d %7d %8d %8d %7s %6d %6.1f %9.1f%s",
        clockTime(second * Clock.SECOND),
        count(second, Count.WRITES),
        count(second, Count.QUERIES),
        count(second, Count.REFUSED),
        count(second, Count.NO_REPLY),
        count(second, Count.GIVEN_UP),
        (count(second, Count.WAITING) > 0 ? ">" : "") + Math.round(p99Millis(second)),
        count(second, Count.BEHIND),
        count(second, Count.NODE_MICROS) / 1e6,
        count(second, Count.GENERATOR_MICROS) / 1e6,
        isCalm(second) ? "" : " !");
  }

  /** Hours, minutes and seconds in UTC. */
  static String clockTime(long time) {
    return Instant.ofEpochSecond(time / Clock.SECOND).toString().substring(11, 19);
  }

  private double p99Millis(long second) {
    return percentileMillis(99, second * Clock.SECOND, (second + 1) * Clock.SECOND);
  }

  /** The seconds that end after {@code from}, and no later than {@code to}. */
  private static LongStream span(long from, long to) {
    return LongStream.range(from / Clock.SECOND, to / Clock.SECOND);
  }

  private long count(long second, Count count) {
    return seconds.getOrDefault(second, EMPTY).counts().getOrDefault(count, 0L);
  }

  private Second of(long second) {
    return seconds.computeIfAbsent(second, _ -> new Second());
  }
}
