package io.tallow.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.tallow.wire.simulated.World;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes logged errors to the run on this thread, and prints the rest in simulated time if asked.
 */
final class RunLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final Level PRINTED = Level.toLevel(System.getProperty("tallow.trace"), Level.OFF);
  private static final ThreadLocal<Run> current = new ThreadLocal<>();

  private record Run(World world, Consumer<String> errors) {}

  static {
    var root = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    RunLog appender = new RunLog();
    appender.setContext(root.getLoggerContext());
    appender.start();
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(PRINTED == Level.OFF ? Level.ERROR : PRINTED);
  }

  static void attach(World world, Consumer<String> errors) {
    current.set(new Run(world, errors));
  }

  @Override
  protected void append(ILoggingEvent event) {
    Run run = current.get();
    var thrown = event.getThrowableProxy();
    String line =
        event.getFormattedMessage()
            + (thrown == null ? "" : " " + ThrowableProxyUtil.asString(thrown));
    if (PRINTED != Level.OFF) {
      System.out.printf("%9.4f %s%n", run.world().nanoTime() / 1e9, line);
    }
    // An injected disk fault is rightly logged as an error.
    if (event.getLevel() == Level.ERROR
        && !line.contains("Input/output error")
        && !line.startsWith("the disk is full")) {
      run.errors().accept(line);
    }
  }
}
