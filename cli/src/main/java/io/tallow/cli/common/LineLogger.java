package io.tallow.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Writes lines such as {@code 2026-03-01T08:15:00.250Z INFO Roles: a message}, in UTF-8. */
final class LineLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;

  private final transient RepeatedWarnings repeats;
  private final transient PrintStream out;
  private volatile int leastLevel;

  LineLogger(String name, int leastLevel, RepeatedWarnings repeats, PrintStream out) {
    this.name = name;
    this.leastLevel = leastLevel;
    this.repeats = repeats;
    this.out = out;
  }

  void setLeastLevel(int level) {
    leastLevel = level;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      @Nullable String pattern,
      @Nullable Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    String message = MessageFormatter.basicArrayFormat(pattern, arguments);
    if (level.toInt() >= Level.WARN.toInt() && repeats.isRepeat(name + message + cause)) {
      return;
    }
    var text = new StringWriter();
    text.append(stamp(Instant.now()))
        .append(' ')
        .append(level.name())
        .append(level.name().length() < 5 ? "  " : " ")
        .append(name.substring(name.lastIndexOf('.') + 1))
        .append(": ")
        .append(message)
        .append('\n');
    if (cause != null) {
      cause.printStackTrace(new PrintWriter(text));
    }
    // One write, so that the lines of two threads do not mix.
    out.writeBytes(text.toString().getBytes(UTF_8));
  }

  /** A {@code DateTimeFormatter} takes longer to make than a node's first lines to write. */
  static String stamp(Instant time) {
    var second = LocalDateTime.ofEpochSecond(time.getEpochSecond(), 1, ZoneOffset.UTC).toString();
    String millis = Integer.toString(1000 + time.getNano() / 1_000_000).substring(1);
    return second.substring(0, second.indexOf('.') + 1) + millis + "Z";
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public boolean isTraceEnabled() {
    return Level.TRACE.toInt() >= leastLevel;
  }

  @Override
  public boolean isDebugEnabled() {
    return Level.DEBUG.toInt() >= leastLevel;
  }

  @Override
  public boolean isInfoEnabled() {
    return Level.INFO.toInt() >= leastLevel;
  }

  @Override
  public boolean isWarnEnabled() {
    return Level.WARN.toInt() >= leastLevel;
  }

  @Override
  public boolean isErrorEnabled() {
    return Level.ERROR.toInt() >= leastLevel;
  }
}
