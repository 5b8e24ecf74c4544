package io.tallow.bench.fleet;

import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.check.cluster.ClusterControl;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds to the timeline what can only be sampled, at the end of each second. */
final class Sampler {
  /** After so long, every request of a second has been answered, or has shown that it is late. */
  static final long SETTLING = 2 * Clock.SECOND;

  private final Load load;
  private final WriteLoad writes;
  private final @Nullable ClusterControl cluster;
  private final Map<Object, Long> totals = new HashMap<>();

  Sampler(Load load, WriteLoad writes, @Nullable ClusterControl cluster) {
    this.load = load;
    this.writes = writes;
    this.cluster = cluster;
  }

  /** Gives each second's line to {@code out} once it has settled. */
  void start(Consumer<String> out) throws IOException {
    long first = Clock.second();
    sample();
    out.accept(Timeline.HEADINGS);
    load.start(() -> {
      Timeline timeline = load.measurements.timeline;
      for (long second = first; load.awaitUnlessStopping((second + 1) * Clock.SECOND); second++) {
        long time = second * Clock.SECOND;
        sample().forEach((count, amount) -> timeline.add(time, count, amount));
        long settled = second - SETTLING / Clock.SECOND;
        if (settled >= first) {
          out.accept(timeline.line(settled));
        }
      }
    });
  }

  private Map<Count, Long> sample() throws IOException {
    long behind = writes.behindBy(2 * Clock.SECOND);
    long refused = load.gateways.refusals();
    long nodeMicros = 0;
    long launcherMicros = 0;
    if (cluster != null) {
      launcherMicros = growth(Count.LAUNCHER_MICROS, (long) (ProcessUsage.ofChildren() * 1e6));
      for (var node : cluster.file().nodes()) {
        nodeMicros += processorMicros(node.pid());
      }
    }
    return Map.of(
        Count.BEHIND,
        behind,
        Count.REFUSED,
        growth(Count.REFUSED, refused),
        Count.NO_REPLY,
        growth(Count.NO_REPLY, load.gateways.retries() - refused),
        Count.NODE_MICROS,
        nodeMicros + launcherMicros,
        Count.LAUNCHER_MICROS,
        launcherMicros,
        Count.GENERATOR_MICROS,
        processorMicros(ProcessHandle.current().pid()));
  }

  private long processorMicros(long pid) {
    return growth(pid, (long) (ProcessUsage.cpuSeconds(pid) * 1e6));
  }

  private long growth(Object counter, long total) {
    long before = totals.getOrDefault(counter, 0L);
    return totals.merge(counter, total, Math::max) - before;
  }
}
