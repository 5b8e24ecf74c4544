package io.tallow.bench.fleet;

import io.tallow.bench.load.Clock;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Latencies, counts and problems of a run. Thread-safe. */
final class Measurements {
  static final String WRITE = "write";
  static final String SCHEMA_CHANGE = "schema change";

  private static final int KEPT_OF_EACH_KIND = 20;

  /** A stretch of time whose latencies are kept apart from those of the steady state. */
  private record Phase(
      long start, long end, Predicate<Collector> isHit, String hit, String spared) {}

  private final Map<String, Histogram> latencies = new ConcurrentHashMap<>();
  final Timeline timeline;

  private final LongAdder checkedAnswers = new LongAdder();
  private final Map<Problem, Long> problemCounts = new ConcurrentHashMap<>();
  private final Map<Problem, List<String>> problems = new ConcurrentHashMap<>();
  private volatile long recordFrom = Long.MAX_VALUE;
  private volatile long steadyUntil = Long.MAX_VALUE;
  private volatile Phase phase = new Phase(0, 0, _ -> false, "", "");

  Measurements(int calmMillis) {
    timeline = new Timeline(calmMillis);
  }

  /** Ends the warm-up. */
  void startRecording() {
    recordFrom = Clock.now();
  }

  /** What follows, such as the probes before a first fault, is no part of the steady load. */
  void endSteady(long time) {
    steadyUntil = time;
  }

  void beginPhase(Predicate<Collector> isHit, String hit, String spared) {
    phase = new Phase(Clock.now(), Long.MAX_VALUE, isHit, hit, spared);
  }

  void endPhase() {
    Phase current = phase;
    phase = new Phase(current.start, Clock.now(), current.isHit, current.hit, current.spared);
  }

  /** Records a request that concerned these farms, from when it should have been sent. */
  void record(String kind, List<Collector> farms, long due, long answered) {
    timeline.record(due, answered);
    if (due < recordFrom) {
      return;
    }
    Phase current = phase;
    String name = kind;
    if (answered >= current.start && due < current.end) {
      name += ", " + (farms.stream().anyMatch(current.isHit) ? current.hit : current.spared);
    } else if (due >= current.end && current.end > 0) {
      name += ", calm after a disturbance";
    } else if (due >= steadyUntil) {
      name += ", after the steady load";
    }
    latencies
        .computeIfAbsent(name, _ -> new ConcurrentHistogram(2))
        .recordValue(Math.max(0, answered - due));
  }

  void answerChecked() {
    checkedAnswers.increment();
  }

  void problem(Exception failure) {
    Problem kind = Problem.of(failure);
    if (problemCounts.merge(kind, 1L, Long::sum) <= KEPT_OF_EACH_KIND) {
      String detail =
          failure instanceof IOException
              ? failure.getMessage()
              : failure + " at " + List.of(failure.getStackTrace());
      String text = Instant.now() + " " + kind.label() + ": " + detail;
      problems.computeIfAbsent(kind, _ -> new CopyOnWriteArrayList<>()).add(text);
      System.err.println(text);
    }
  }

  long checkedAnswers() {
    return checkedAnswers.sum();
  }

  Map<Problem, Long> problemCounts() {
    return Map.copyOf(problemCounts);
  }

  Map<Problem, List<String>> problems() {
    return Map.copyOf(problems);
  }

  /** Of all kinds of request in the phase of this name, or with none in the steady state. */
  double p99Millis(@Nullable String phaseName) {
    var all = new Histogram(2);
    latencies()
        .forEach((name, times) -> {
          if (phaseName == null ? !name.contains(",") : name.endsWith(", " + phaseName)) {
            all.add(times);
          }
        });
    return all.getValueAtPercentile(99) / 1e3;
  }

  /** In microseconds. */
  Map<String, Histogram> latencies() {
    var copies = new TreeMap<String, Histogram>();
    latencies.forEach((name, histogram) -> copies.put(name, histogram.copy()));
    return copies;
  }
}
