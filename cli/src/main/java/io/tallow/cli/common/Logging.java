package io.tallow.cli.common;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends logs to standard error. Setting up Logback for that would slow every node's start. */
public final class Logging implements SLF4JServiceProvider {
  private static final Map<String, LineLogger> LOGGERS = new ConcurrentHashMap<>();
  private static final RepeatedWarnings REPEATS = new RepeatedWarnings(System::nanoTime);

  private static volatile int ownLevel = levelOf(variable());

  /** Must come before the first logger. Whoever names a file for Logback gets that library. */
  public static void choose() {
    if (System.getProperty("logback.configurationFile") == null) {
      // A search for providers would open every jar.
      System.setProperty(LoggerFactory.PROVIDER_PROPERTY_KEY, Logging.class.getName());
      System.setProperty("slf4j.internal.verbosity", "WARN");
    }
  }

  /** A node that starts from an image has the level of that image's rehearsal until then. */
  public static void readLevel() {
    ownLevel = levelOf(variable());
    LOGGERS.forEach((name, logger) -> logger.setLeastLevel(leastLevel(name, ownLevel)));
  }

  private static String variable() {
    return Objects.requireNonNullElse(System.getenv("TALLOW_LOG_LEVEL"), "");
  }

  static int levelOf(String word) {
    return switch (word.strip().toLowerCase(Locale.ROOT)) {
      case "all", "trace" -> Level.TRACE.toInt();
      case "debug" -> Level.DEBUG.toInt();
      case "warn" -> Level.WARN.toInt();
      case "error" -> Level.ERROR.toInt();
      case "off" -> Integer.MAX_VALUE;
      default -> Level.INFO.toInt();
    };
  }

  static int leastLevel(String logger, int ownLevel) {
    if (logger.startsWith("io.tallow.")) {
      return ownLevel;
    }
    if (logger.startsWith("org.apache.ratis.")
        && !logger.startsWith("org.apache.ratis.server.raftlog.")) {
      // Ratis warns, with a stack, of each retry to a member that is down.
      return (ownLevel >= Level.INFO.toInt() ? Level.ERROR : Level.INFO).toInt();
    }
    return Level.WARN.toInt();
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name ->
        LOGGERS.computeIfAbsent(
            name, _ -> new LineLogger(name, leastLevel(name, ownLevel), REPEATS, System.err));
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}
}
