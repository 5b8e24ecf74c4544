package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallow.wire.runtime.CoreTimes;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads the kernel's accounts of the calling thread and of its process. */
final class LinuxCoreTimes {
  static final long NANOS_A_TICK = 10_000_000;

  /** Among the fields that follow the program's name. The system time comes next. */
  private static final int USER_TIME_FIELD = 11;

  static final int CORES = Runtime.getRuntime().availableProcessors();

  private LinuxCoreTimes() {}

  static CoreTimes read() {
    try {
      String[] thread = fieldsOf("/proc/thread-self/schedstat");
      String[] process = fieldsOf("/proc/self/stat");
      long ticks =
          Long.parseLong(process[USER_TIME_FIELD]) + Long.parseLong(process[USER_TIME_FIELD + 1]);
      return new CoreTimes(
          Long.parseLong(thread[0]), Long.parseLong(thread[1]), ticks * NANOS_A_TICK / CORES);
    } catch (IOException notKept) {
      return CoreTimes.UNKNOWN;
    }
  }

  private static String[] fieldsOf(String file) throws IOException {
    try (InputStream in = new FileInputStream(file)) {
      String line = new String(in.readNBytes(1024), ISO_8859_1);
      return line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
    }
  }
}
