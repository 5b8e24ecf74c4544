package io.tallow.wire.netty;

import com.sun.management.ThreadMXBean;
import io.tallow.wire.Metric;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts what requests cost this process. Unlike times, counts are steady on a busy machine. */
public final class Costs {
  static final LongAdder MESSAGES = new LongAdder();
  static final LongAdder TIMERS = new LongAdder();

  private static final LongAdder RELAYED = new LongAdder();

  private Costs() {}

  public static void countRelayedCall() {
    RELAYED.increment();
  }

  public static List<Metric> metrics() {
    long allocated =
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
    return List.of(
        Metric.of(
            "tallow_messages_total", "Calls and replies sent to nodes", MESSAGES.doubleValue()),
        Metric.of(
            "tallow_relayed_total",
            "Calls passed on between nodes that cannot reach each other, without pings",
            RELAYED.doubleValue()),
        Metric.of("tallow_timers_total", "Timers set on the node's loops", TIMERS.doubleValue()),
        Metric.of(
            "tallow_allocated_bytes_total", "Bytes allocated on the heap", (double) allocated));
  }
}
