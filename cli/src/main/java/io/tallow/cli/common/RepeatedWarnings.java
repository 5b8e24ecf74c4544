package io.tallow.cli.common;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Lets the same warning or error through once in ten seconds. A lasting fault, such as a lack of
 * open files, would otherwise bury its own first line and fill the disk.
 */
final class RepeatedWarnings extends Filter<ILoggingEvent> {
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MOST_REMEMBERED = 1000;

  private final LongSupplier clock;

  /** The oldest first. */
  private final SequencedMap<String, Long> loggedAt = new LinkedHashMap<>();

  RepeatedWarnings(LongSupplier nanoClock) {
    clock = nanoClock;
  }

  @Override
  public FilterReply decide(ILoggingEvent event) {
    return event.getLevel().isGreaterOrEqual(Level.WARN) && isRepeat(textOf(event))
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }

  private synchronized boolean isRepeat(String text) {
    long now = clock.getAsLong();
    while (!loggedAt.isEmpty()
        && (loggedAt.size() > MOST_REMEMBERED
            || now - loggedAt.firstEntry().getValue() >= QUIET_NANOS)) {
      loggedAt.pollFirstEntry();
    }
    return loggedAt.putIfAbsent(text, now) != null;
  }

  private static String textOf(ILoggingEvent event) {
    IThrowableProxy cause = event.getThrowableProxy();
    return event.getLoggerName()
        + event.getFormattedMessage()
        + (cause == null ? "" : cause.getClassName() + cause.getMessage());
  }
}
