package io.tallow.gateway.query;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.io.JsonStringEncoder;

/** Logs statements that worked for long, one line each. Use it on its loop. */
final class SlowQueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);

  /** In an overload every statement is slow, and logging them all would add to it. */
  private static final int MOST_LINES_A_SECOND = 20;

  private final Loop loop;
  private final long slowNanos;
  private long second;
  private int lines;
  private long leftOut;

  SlowQueryLog(Loop loop, Duration slow) {
    this.loop = loop;
    this.slowNanos = slow.toNanos();
  }

  void ended(RunningStatement statement) {
    if (statement.workedNanos() < slowNanos) {
      return;
    }
    long now = TimeUnit.NANOSECONDS.toSeconds(loop.nanoTime());
    lines = now == second ? lines + 1 : 1;
    second = now;
    if (lines > MOST_LINES_A_SECOND) {
      leftOut++;
      return;
    }
    Origin origin = statement.origin();
    LOG.warn(
        "slow query: id={} ms={} outcome={} database={} token={} statement={}{}",
        statement.job().id(),
        TimeUnit.NANOSECONDS.toMillis(statement.workedNanos()),
        statement.hasSucceeded() ? "ok" : "failed",
        quoted(origin.tenant()),
        quoted(origin.token().name()),
        quoted(origin.beginning()),
        leftOut == 0 ? "" : " not_logged_before=" + leftOut);
    leftOut = 0;
  }

  static String quoted(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return quoted.append('"').toString();
  }
}
