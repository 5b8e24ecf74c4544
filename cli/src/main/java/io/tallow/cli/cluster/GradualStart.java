package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import io.tallow.client.Pause;
import io.tallow.wire.netty.AllowedCores;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Starts a folder's nodes in the order of need, and beside nodes that serve only on spare cores.
 *
 * <p>A starting JVM keeps nearly two cores busy for about a second. Voters and disk nodes start at
 * once, since the cluster survives no second failure without them. The work of storage nodes and
 * gateways has already gone to others, so these start as cores fall idle. If none does, they wait
 * for as long as a failover on busy cores lasts, and then start a few at a time anyway.
 */
final class GradualStart {
  private static final double CORES_OF_A_START = 1.5;
  private static final int CORES_FOR_EACH_FORCED_START = 8;

  /** On fuller cores, requests wait for one another. */
  private static final double SHARE_LEFT_IDLE = 0.15;

  /** The kernel counts in hundredths of a second, and a new JVM takes a moment to show. */
  private static final Duration LOOK = Duration.ofMillis(250);

  private static final int LOOKS_BEFORE_FORCED_STARTS = 12;
  private static final int LOOKS_BETWEEN_FORCED_STARTS = 3;

  /** What is down, which says whom a start can disturb. */
  enum Outage {
    /** Most of the folder's nodes serve on these cores. */
    FEW_NODES,
    /** The cluster serves on other cores, so those that wait all start at the first turn. */
    HOST,
    /** Nobody serves, so nobody waits. */
    CLUSTER;

    static Outage of(Layout layout) {
      if (2 * layout.nodes().stream().filter(Member::running).count() > layout.nodes().size()) {
        return FEW_NODES;
      }
      return layout.withRole(NodeKind.COORDINATOR).size() == layout.coordinators().size()
          ? CLUSTER
          : HOST;
    }
  }

  /** Watches this process's cores for a while, and gives how many were idle. */
  interface Cores {
    double idleDuring(Duration time) throws IOException;
  }

  private final Outage outage;
  private final Cores cores;
  private final int forcedAtOnce;
  private final double leftIdle;
  private final double coresOfAStart;
  private int looks;

  /** How many more may start without another look. Each start that is due anyway takes one too. */
  private int turns;

  GradualStart(Layout layout) {
    this(Outage.of(layout), Runtime.getRuntime().availableProcessors(), GradualStart::idleDuring);
  }

  GradualStart(Outage outage, int coreCount, Cores cores) {
    this.outage = outage;
    this.cores = cores;
    forcedAtOnce = Math.ceilDiv(coreCount, CORES_FOR_EACH_FORCED_START);
    leftIdle = SHARE_LEFT_IDLE * coreCount;
    // A small host never has that many idle.
    coresOfAStart = Math.min(CORES_OF_A_START, coreCount / 2.0);
    turns = outage == Outage.CLUSTER ? Integer.MAX_VALUE : forcedAtOnce;
  }

  boolean mustWait(NodeKind kind) {
    return turns <= 0 && (kind == NodeKind.STORAGE || kind == NodeKind.GATEWAY);
  }

  /** Blocks until a node of this kind may be started. */
  void awaitTurn(NodeKind kind) throws IOException {
    for (int inVain = 1; mustWait(kind); inVain++) {
      double spare = cores.idleDuring(LOOK) - leftIdle;
      boolean isForced =
          ++looks >= LOOKS_BEFORE_FORCED_STARTS && inVain >= LOOKS_BETWEEN_FORCED_STARTS;
      turns = Math.max((int) Math.round(spare / coresOfAStart), isForced ? forcedAtOnce : 0);
      if (turns > 0 && outage == Outage.HOST) {
        turns = Integer.MAX_VALUE;
      }
    }
    turns--;
  }

  private static double idleDuring(Duration time) throws InterruptedIOException {
    long start = System.nanoTime();
    Optional<AllowedCores> before = reading();
    Pause.sleep(time);
    Optional<AllowedCores> after = reading();
    if (before.isEmpty() || after.isEmpty()) {
      return 0;
    }
    double busy = after.get().busyNanos() - before.get().busyNanos();
    // A container's quota may be less than the cores on which it can run.
    return Math.min(
        after.get().count() - busy / (System.nanoTime() - start),
        Runtime.getRuntime().availableProcessors());
  }

  private static Optional<AllowedCores> reading() {
    try {
      return Optional.of(AllowedCores.read());
    } catch (IOException notLinux) {
      return Optional.empty();
    }
  }
}
