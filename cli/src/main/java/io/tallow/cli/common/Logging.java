package io.tallow.cli.common;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends logs to standard error. It is code and not XML, which would slow every node's start. */
public final class Logging extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext logs) {
    if (hasOwnFile()) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(logs);
    encoder.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %msg%n");
    encoder.start();
    var console = new ConsoleAppender<ILoggingEvent>();
    console.setContext(logs);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.addFilter(new RepeatedWarnings(System::nanoTime));
    console.start();

    var root = logs.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(console);
    root.setLevel(Level.WARN);
    readLevel(logs);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** A node that starts from an image has the level of that image's rehearsal until then. */
  public static void readLevel() {
    if (!hasOwnFile() && LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      readLevel(logs);
    }
  }

  private static boolean hasOwnFile() {
    return System.getProperty("logback.configurationFile") != null;
  }

  private static void readLevel(LoggerContext logs) {
    Level level = Level.toLevel(System.getenv("TALLOW_LOG_LEVEL"), Level.INFO);
    logs.getLogger("io.tallow").setLevel(level);
    // Ratis warns, with a stack, of each retry to a member that is down.
    logs.getLogger("org.apache.ratis")
        .setLevel(level.isGreaterOrEqual(Level.INFO) ? Level.ERROR : Level.INFO);
    logs.getLogger("org.apache.ratis.server.raftlog").setLevel(Level.WARN);
  }
}
