package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Measures the share of the cores that is used by anything but one pool's threads, on Linux. */
final class OtherLoad {
  private static final String ALLOWED = "Cpus_allowed:";

  /**
   * In a core's line: user, nice, system, interrupts of both kinds, and time stolen by the host.
   */
  private static final int[] BUSY_FIELDS = {1, 2, 3, 6, 7, 8};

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
    BigInteger allowed = allowedCores();
    long ticks = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"), ISO_8859_1)) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        if (allowed.testBit(Integer.parseInt(fields[0]))) {
          ticks += IntStream.of(BUSY_FIELDS).mapToLong(i -> Long.parseLong(fields[i])).sum();
        }
      }
    }
    long own = pool.nanos();
    return new Reading(
        System.nanoTime(),
        (ticks * LinuxCoreTimes.NANOS_A_TICK - own) / allowed.bitCount(),
        LinuxCoreTimes.read().usedNanos() - own / LinuxCoreTimes.CORES);
  }

  private static BigInteger allowedCores() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"), ISO_8859_1)) {
      if (line.startsWith(ALLOWED)) {
        return new BigInteger(line.substring(ALLOWED.length()).strip().replace(",", ""), 16);
      }
    }
    throw new IOException("the process's cores are not listed");
  }
}
