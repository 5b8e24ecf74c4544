package io.tallow.transfer;

import java.io.PrintWriter;
import java.time.Duration;

/** Says how far long work has got, at most every two seconds. */
final class Progress {
  private final long intervalNanos;
  private final PrintWriter out;
  private long lastShown = System.nanoTime();

  Progress(PrintWriter out) {
    this(out, Duration.ofSeconds(2));
  }

  Progress(PrintWriter out, Duration interval) {
    this.out = out;
    intervalNanos = interval.toNanos();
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
    boolean due = System.nanoTime() - lastShown > intervalNanos;
    lastShown = due ? System.nanoTime() : lastShown;
    return due;
  }

  void note(String message) {
    out.println(message);
    out.flush();
  }
}
