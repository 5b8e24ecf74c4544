package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Timestamps;
import java.time.ZoneId;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeWriterTest {
  @ParameterizedTest
  @ValueSource(strings = {"Z", "Europe/Berlin", "America/Sao_Paulo", "Australia/Lord_Howe"})
  void spellsAsTheGeneralWayDoesAcrossClockChanges(ZoneId zone) {
    var writer = new TimeWriter(zone);
    var random = new Random(1);
    for (long second : new long[] {-3_000_000_000L, -1_000_000, 1_500_000_000}) {
      for (int step = 0; step < 10_000; step++) {
        second += random.nextInt(-1_000, 9_000);
        var output = new ByteSink(0);
        writer.write(second, output);
        assertThat(new String(output.array(), 0, output.size(), US_ASCII))
            .isEqualTo(Timestamps.format(second * Timestamps.SECOND, zone));
      }
    }
  }
}
