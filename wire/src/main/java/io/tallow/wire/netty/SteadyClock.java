package io.tallow.wire.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Reads the oscillator's own time. On Linux, {@link System#nanoTime} runs at whatever rate a time
 * daemon sets, and Java offers no other monotonic clock.
 */
final class SteadyClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final @Nullable MethodHandle CLOCK_GETTIME =
      "Linux".equals(System.getProperty("os.name")) ? link() : null;

  private SteadyClock() {}

  static long nanos() {
    if (CLOCK_GETTIME == null) {
      return System.nanoTime();
    }
    long[] time = new long[2];
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(time));
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call clock_gettime", failure);
    }
    if (status != 0) {
      throw new IllegalStateException("this system lacks CLOCK_MONOTONIC_RAW");
    }
    return time[0] * 1_000_000_000 + time[1];
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(true));
  }
}
