package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.sql.api.SqlLimits;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement with room for 2,000 values gives the same rows as one that holds them all. */
class SpillingTest {
  private final Client tight = new Client(new SqlLimits(1 << 20, 32, 2000, Duration.ofSeconds(60)));
  private final Client roomy = new Client();

  @BeforeEach
  void addRows() {
    tight.backend.rowsInPage = 20;
    var random = new Random(1);
    for (int row = 0; row < 3000; row++) {
      int turbine = random.nextInt(200);
      Double power = random.nextInt(200) == 0 ? null : random.nextInt(1000) / 2.0;
      tight.backend.add(row, turbine == 0 ? null : "f" + turbine / 2, "t\u00e9" + turbine, power);
    }
    roomy.backend.rows.addAll(tight.backend.rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM fleet ORDER BY power",
        "SELECT turbine, time FROM fleet ORDER BY power > 100 DESC NULLS LAST",
        "SELECT power::numeric / 3, now() - time, ARRAY[farm], '' FROM fleet ORDER BY 1 DESC, 2",
        "SELECT DISTINCT ON (power) power, time FROM fleet ORDER BY power, turbine DESC, time",
        "SELECT time, rank() OVER (PARTITION BY farm ORDER BY power) FROM fleet ORDER BY 1",
        "SELECT turbine, array_agg(power ORDER BY time), mode() WITHIN GROUP (ORDER BY power) FROM fleet GROUP BY 1 ORDER BY 1",
        "SELECT lpad(nullif(n % 150, 3)::text, 200), count(*), avg(n), max(n::text) FROM generate_series(1, 3000) n GROUP BY 1 ORDER BY 1",
        "SELECT lpad(least(n, 300)::text, 100), count(*) FROM generate_series(1, 6000) n GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM (SELECT DISTINCT md5((n % 900)::text) FROM generate_series(1, 6000) n) d",
        "SELECT power > 9, round(integral(power, time)) FROM fleet GROUP BY 1 ORDER BY 1",
        "SELECT a.time, b.time FROM fleet a JOIN fleet b USING (power) WHERE a.turbine < b.turbine ORDER BY 1, 2",
        "SELECT a.time, b.time FROM fleet a FULL JOIN fleet b ON a.power = b.power + 400 AND a.farm = b.farm ORDER BY 1, 2",
        "SELECT a.time, b.time FROM fleet a ASOF LEFT JOIN fleet b ON a.power = b.power AND b.time < a.time ORDER BY 1",
        "SELECT time FROM fleet a WHERE NOT EXISTS (SELECT FROM fleet b WHERE b.power = a.power AND b.time > a.time) ORDER BY 1"
      })
  void rowsThatDoNotFitGoToDisk(String query) {
    List<String> expected = roomy.run(query);
    assertThat(tight.run(query)).isNotEmpty().isEqualTo(expected);
    assertThat(roomy.backend.spillFilesMade).isZero();
    assertThat(tight.backend.spillFilesMade).isPositive();
    assertThat(tight.backend.spillFilesOpen).isZero();
  }

  @Test
  void aRollingMeanOfEachSeriesNeedsNoDisk() {
    tight.run(
        "SELECT max(mean) FROM (SELECT avg(power) OVER (PARTITION BY farm, turbine ORDER BY time ROWS 9 PRECEDING) AS mean FROM fleet) means");
    assertThat(tight.backend.spillFilesMade).isZero();
  }
}
