package io.tallow.model.expression;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class TimeTextTest {
  private static final Pattern GRAMMAR =
      Pattern.compile(
          "\\d{4,7}-\\d\\d?+-\\d\\d?+(?:[Tt ] *\\d\\d?:\\d\\d?+(?::\\d\\d?+(?:\\.\\d++)?)?|(?![-]))"
              + " *([+-][\\d:]+|[A-Za-z][\\w/]*(?:[+-][\\w/:+-]*)?)?");

  @Test
  void readsEachPart() {
    assertThat(requireNonNull(TimeText.readIso("2024-7-1t9:05:06.25")).local())
        .isEqualTo(LocalDateTime.of(2024, 7, 1, 9, 5, 6, 250_000_000));
    assertThat(requireNonNull(TimeText.readIso("2024-12-31 23:59:58.1234567899 Z")).local())
        .isEqualTo(LocalDateTime.of(2024, 12, 31, 23, 59, 58, 123_456_789));
    assertThat(requireNonNull(TimeText.readIso("2024-02-29 UTC")).local())
        .isEqualTo(LocalDateTime.of(2024, 2, 29, 0, 0));
  }

  @Test
  void takesExactlyWhatItsGrammarAllows() {
    var random = new SplittableRandom(1);
    List<String> samples =
        List.of(
            "2024-07-01T14:00:00.5+02:00",
            "2024-7-1 4:00 Etc/GMT-1",
            "2024-07-01",
            "2024-07-01Turkey");
    String noise = "019-+:.Tt Z_/é\0";
    for (int i = 0; i < 50_000; i++) {
      var text = new StringBuilder(samples.get(i % samples.size()));
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        int at = random.nextInt(text.length() + 1);
        int from = random.nextInt(noise.length());
        text.replace(at, at + random.nextInt(3), noise.substring(from, from + random.nextInt(2)));
      }

      Matcher expected = GRAMMAR.matcher(text);
      TimeText parts = TimeText.readIso(text.toString());
      assertThat(parts == null ? null : parts.zoneText())
          .as("%s", text)
          .isEqualTo(expected.matches() ? requireNonNullElse(expected.group(1), "") : null);
    }
  }
}
