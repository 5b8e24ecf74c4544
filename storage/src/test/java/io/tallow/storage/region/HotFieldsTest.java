package io.tallow.storage.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class HotFieldsTest {
  private static final long OVER_AN_HOUR = Duration.ofMinutes(61).toNanos();

  @Test
  void fieldsThatWereReadAcrossAllKeysAreKeptApartAndForgottenToo() {
    var fields = new HotFields(new int[] {1}, 0);
    fields.add(new int[] {2}, false);
    fields.add(new int[] {3}, true);

    assertThat(fields.at(OVER_AN_HOUR).stream()).containsExactly(1, 2, 3);
    assertThat(fields.ofAllKeysAt(OVER_AN_HOUR).stream()).containsExactly(3);

    fields.add(new int[] {3}, false);

    assertThat(fields.ofAllKeysAt(2 * OVER_AN_HOUR).stream()).isEmpty();
    assertThat(fields.at(2 * OVER_AN_HOUR).stream()).containsExactly(3);
  }
}
