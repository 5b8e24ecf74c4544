package io.tallow.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waiting, with interruption reported as an IOException like any other failure of a client. */
public final class Pause {
  private Pause() {}

  /** Something that becomes true. A failure to ask counts as "not yet". */
  public interface Condition {
    boolean holds() throws IOException;
  }

  public static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException interrupted) {
      throw interrupted();
    }
  }

  public static void until(String what, Duration limit, Condition condition) throws IOException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (true) {
      IOException failure = null;
      try {
        if (condition.holds()) {
          return;
        }
      } catch (IOException notYet) {
        failure = notYet;
      }
      if (System.nanoTime() > deadline) {
        throw new IOException("waited " + limit.toSeconds() + " s in vain for " + what, failure);
      }
      sleep(Duration.ofMillis(50));
    }
  }

  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }
}
