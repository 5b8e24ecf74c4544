package io.tallow.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RepeatedWarningsTest {
  private long now;
  private final RepeatedWarnings filter = new RepeatedWarnings(() -> now);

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
    var logger = new LoggerContext().getLogger("test");
    var event =
        new LoggingEvent(
            "", logger, level, "{} failed", new IOException(cause), new Object[] {node});
    return filter.decide(event) != FilterReply.DENY;
  }
}
