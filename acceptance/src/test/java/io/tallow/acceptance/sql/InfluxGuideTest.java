package io.tallow.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The guide for moving from InfluxDB must bring along the rows that are dated ahead. */
class InfluxGuideTest extends InDatabase {
  private final String guide =
      Files.readString(Tools.repository().resolve("docs/guides/from-influxdb.md"));

  InfluxGuideTest() throws IOException {}

  @Test
  void theExportsHaveNoEnd() {
    assertThat(guide.lines().filter(line -> line.contains("inspect export")))
        .hasSize(2)
        .noneMatch(line -> line.contains("-end "));
  }

  @Test
  void theChecksNoticeAMissingForecast() throws IOException {
    store(Duration.ofHours(-1));
    List<String> without = repliesToChecks();
    store(Duration.ofDays(2));

    assertThat(repliesToChecks()).isNotEqualTo(without);
  }

  private void store(Duration ahead) throws IOException {
    long seconds = Instant.now().plus(ahead).getEpochSecond();
    cluster.http().store(database, "forecast power=1 " + seconds + "000000000");
  }

  private List<String> repliesToChecks() throws IOException {
    List<String> replies = new ArrayList<>();
    for (var check : Pattern.compile("`(SELECT count[^`]*)`").matcher(guide).results().toList()) {
      String query = URLEncoder.encode(check.group(1), UTF_8);
      replies.add(cluster.http().get("/query?db=" + database + "&q=" + query).orThrow().text());
    }
    return replies;
  }
}
