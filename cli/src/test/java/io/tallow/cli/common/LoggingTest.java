package io.tallow.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.event.Level;

class LoggingTest {
  private long now;
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final LineLogger log =
      new LineLogger(
          "io.tallow.Example",
          Level.INFO.toInt(),
          new RepeatedWarnings(() -> now),
          new PrintStream(written));

  @Test
  void aLineHasTheTimeTheLevelAndTheClassBeforeItsMessage() {
    log.debug("left out");
    log.info("{} is {}", "風", 1);
    log.error("{} failed", "a", new IOException("outer", new IOException("inner")));

    assertThat(written.toString(UTF_8).replaceAll("(?m)^\\S{23}Z ", "TIME "))
        .startsWith(
            """
            TIME INFO  Example: 風 is 1
            TIME ERROR Example: a failed
            java.io.IOException: outer
            \tat\
            """)
        .contains("\nCaused by: java.io.IOException: inner\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-03-01T08:00:00.000Z", "2026-12-31T23:59:59.099Z"})
  void timesHaveAllTheirDigits(String time) {
    assertThat(LineLogger.stamp(Instant.parse(time).plusNanos(999_999))).isEqualTo(time);
  }

  @ParameterizedTest
  @CsvSource({
    "'', io.tallow.Node, INFO",
    "Debug, io.tallow.Node, DEBUG",
    "error, io.tallow.Node, ERROR",
    "debug, io.netty.Channel, WARN",
    "info, org.apache.ratis.server.Leader, ERROR",
    "debug, org.apache.ratis.server.Leader, INFO",
    "info, org.apache.ratis.server.raftlog.Worker, WARN"
  })
  void librariesSayLess(String setting, String logger, Level least) {
    assertThat(Logging.leastLevel(logger, Logging.levelOf(setting))).isEqualTo(least.toInt());
  }

  @Test
  void onlyTheSameWarningWithinTenSecondsIsLeftOut() {
    assertThat(passes(Level.WARN, "a", "too many open files")).isTrue();
    now += Duration.ofSeconds(9).toNanos();
    assertThat(passes(Level.WARN, "a", "too many open files")).isFalse();
    assertThat(passes(Level.WARN, "b", "too many open files")).isTrue();
    assertThat(passes(Level.WARN, "a", "no space left")).isTrue();
    assertThat(passes(Level.INFO, "a", "too many open files")).isTrue();
    now += Duration.ofSeconds(1).toNanos();
    assertThat(passes(Level.WARN, "a", "too many open files")).isTrue();
  }

  private boolean passes(Level level, String node, String cause) {
    written.reset();
    log.atLevel(level).setCause(new IOException(cause)).log("{} failed", node);
    return written.size() > 0;
  }
}
