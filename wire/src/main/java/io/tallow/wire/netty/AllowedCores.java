package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * The cores on which this process may run, as Linux reports them.
 *
 * @param busyNanos for how long they have run any program, all together
 */
public record AllowedCores(int count, long busyNanos) {
  private static final String ALLOWED = "Cpus_allowed:";

  /**
   * In a core's line: user, nice, system, interrupts of both kinds, and time stolen by the host.
   */
  private static final int[] BUSY_FIELDS = {1, 2, 3, 6, 7, 8};

  public static AllowedCores read() throws IOException {
    BigInteger allowed = mask();
    long ticks = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"), ISO_8859_1)) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        if (allowed.testBit(Integer.parseInt(fields[0]))) {
          ticks += IntStream.of(BUSY_FIELDS).mapToLong(i -> Long.parseLong(fields[i])).sum();
        }
      }
    }
    return new AllowedCores(allowed.bitCount(), ticks * LinuxCoreTimes.NANOS_A_TICK);
  }

  private static BigInteger mask() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"), ISO_8859_1)) {
      if (line.startsWith(ALLOWED)) {
        return new BigInteger(line.substring(ALLOWED.length()).strip().replace(",", ""), 16);
      }
    }
    throw new IOException("the process's cores are not listed");
  }
}
