package io.tallow.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void growsUpToItsLimitAndNeverOverflows() {
    Duration first = Duration.ofMillis(50);
    Duration longest = Duration.ofMillis(300);
    assertThat(millisOf(Backoff.doubling(first, longest)))
        .containsExactly(0L, 50L, 100L, 200L, 300L, 300L, 300L);
    assertThat(millisOf(Backoff.linear(first, longest)))
        .containsExactly(0L, 50L, 100L, 150L, 200L, 300L, 300L);
  }

  private static List<Long> millisOf(Backoff backoff) {
    return Stream.of(0, 1, 2, 3, 4, 65, Integer.MAX_VALUE)
        .map(n -> backoff.after(n).toMillis())
        .toList();
  }
}
