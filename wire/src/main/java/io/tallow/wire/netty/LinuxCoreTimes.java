package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallow.wire.runtime.CoreTimes;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadFactory;

/** Reads the kernel's accounts of the calling thread and its process, or of a pool's threads. */
final class LinuxCoreTimes {
  private static final long NANOS_A_TICK = 10_000_000;

  /** Among the fields that follow the program's name. The system time comes next. */
  private static final int USER_TIME_FIELD = 11;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final String OWN_THREAD = "/proc/thread-self";

  /** The folders of the pool's threads that are alive. */
  private final Set<String> threads = new HashSet<>();

  private CoreTimes ofEndedThreads = CoreTimes.UNKNOWN;

  static CoreTimes read() {
    try {
      String[] process = fieldsOf("/proc/self/stat");
      long ticks =
          Long.parseLong(process[USER_TIME_FIELD]) + Long.parseLong(process[USER_TIME_FIELD + 1]);
      return ofThread(OWN_THREAD).plus(new CoreTimes(0, 0, ticks * NANOS_A_TICK / CORES));
    } catch (IOException notKept) {
      return CoreTimes.UNKNOWN;
    }
  }

  /** Makes threads whose times are part of the {@link #total}. */
  ThreadFactory counting(ThreadFactory factory) {
    return work ->
        factory.newThread(() -> {
          String folder = begin();
          try {
            work.run();
          } finally {
            end(folder);
          }
        });
  }

  synchronized CoreTimes total() {
    return threads.stream().map(LinuxCoreTimes::ofThread).reduce(ofEndedThreads, CoreTimes::plus);
  }

  private synchronized String begin() {
    try {
      String folder = Path.of(OWN_THREAD).toRealPath().toString();
      threads.add(folder);
      return folder;
    } catch (IOException notKept) {
      return OWN_THREAD;
    }
  }

  private synchronized void end(String folder) {
    threads.remove(folder);
    ofEndedThreads = ofEndedThreads.plus(ofThread(folder));
  }

  private static CoreTimes ofThread(String folder) {
    try {
      String[] thread = fieldsOf(folder + "/schedstat");
      return new CoreTimes(Long.parseLong(thread[0]), Long.parseLong(thread[1]), 0);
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
