package io.tallow.wire.netty;

import java.io.IOException;

/** Measures the share of the cores that is used by anything but one pool's threads, on Linux. */
final class OtherLoad {
  /** Running totals without the pool's time, each divided by its number of cores. */
  private record Reading(long at, long ofHost, long ofProcess) {}

  private final PoolTime pool;
  private Reading last = new Reading(0, 0, 0);

  OtherLoad(PoolTime pool) {
    this.pool = pool;
  }

  /** The process counts by itself too, since a container's quota is not among the host's times. */
  double sinceLastCall() {
    Reading before = last;
    try {
      last = read();
    } catch (IOException notKept) {
      return 0;
    }
    long used = Math.max(last.ofHost - before.ofHost, last.ofProcess - before.ofProcess);
    return before.at == 0 ? 0 : Math.clamp((double) used / (last.at - before.at), 0, 1);
  }

  private Reading read() throws IOException {
    AllowedCores cores = AllowedCores.read();
    long own = pool.nanos();
    return new Reading(
        System.nanoTime(),
        (cores.busyNanos() - own) / cores.count(),
        LinuxCoreTimes.read().usedNanos() - own / LinuxCoreTimes.CORES);
  }
}
