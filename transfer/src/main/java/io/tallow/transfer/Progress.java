package io.tallow.transfer;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Says how far long work has got, at most every two seconds. */
final class Progress {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final PrintWriter out;
  private final Map<String, Long> rowsDone = new HashMap<>();
  private long lastShown = System.nanoTime();

  Progress(PrintWriter out) {
    this.out = out;
  }

  /** A total of 0 means that it is not known. */
  void show(String activity, long rows, long total) {
    if (isDue()) {
      note(
          "%s: %,d rows%s"
              .formatted(activity, rows, total == 0 ? "" : ", " + 100 * rows / total + "%"));
    }
  }

  void showBytes(String activity, long bytes) {
    if (isDue()) {
      note("%s: %,d MB".formatted(activity, bytes / 1_000_000));
    }
  }

  private boolean isDue() {
    boolean due = System.nanoTime() - lastShown > INTERVAL_NANOS;
    lastShown = due ? System.nanoTime() : lastShown;
    return due;
  }

  /** Adds to the rows of an activity, which begins at none. */
  void advance(String activity, long rows, long total) {
    show(activity, rowsDone.merge(activity, rows, Long::sum), total);
  }

  void note(String message) {
    out.println(message);
    out.flush();
  }
}
