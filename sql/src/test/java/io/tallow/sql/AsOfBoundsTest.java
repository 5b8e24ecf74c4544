package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which inequality of an as-of join decides, where one of its times is a constant. */
class AsOfBoundsTest {
  private static final String FARMS =
      "(VALUES ('marge', now() - INTERVAL '1 day', now())) v (farm, since, checked)";

  private final Client client = new Client();

  @BeforeEach
  void addRows() {
    client.backend.add(30, "marge", "t01", 1.0);
    client.backend.add(20, "marge", "t01", 2.0);
    client.backend.add(10, "marge", "t01", 3.0);
    client.backend.add(-10, "marge", "t01", 4.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          (SELECT *, now() AS time FROM FARMS) f ASOF JOIN fleet p ON p.time <= f.time AND p.time >= since @ 3
          (SELECT *, now() AS time FROM FARMS) f ASOF JOIN fleet p ON p.time BETWEEN since AND f.time @ 3
          (SELECT *, now() AS time FROM FARMS) f ASOF LEFT JOIN fleet p ON p.time <= f.time @ 3
          (SELECT *, now() AS time FROM FARMS) f ASOF JOIN fleet p ON p.time > f.time @ 4
          (SELECT *, now() AS time FROM FARMS) f ASOF JOIN fleet p USING (farm, time) WHERE time = now() @ 3
          FARMS CROSS JOIN (SELECT now() AS at) t ASOF JOIN fleet p ON p.time <= at AND p.time >= since @ 3
          (SELECT 2.5 AS kw) f ASOF JOIN fleet p ON power <= kw @ 2
          FARMS ASOF JOIN fleet p ON p.time <= now() AND p.time >= since @ 3
          FARMS ASOF JOIN fleet p ON p.time >= since AND p.time <= now() @ 1
          FARMS ASOF JOIN fleet p ON p.time > '2020-01-01' AND power < 9 AND p.time <= checked @ 3
          (SELECT since AS time FROM FARMS) f ASOF JOIN fleet p ON p.time <= now() AND p.time >= f.time + INTERVAL '1 s' @ 1
          FARMS ASOF JOIN fleet p ON checked - p.time < INTERVAL '1 day' AND p.time <= checked @ 3
          FARMS CROSS JOIN (SELECT 0 AS least) t ASOF JOIN fleet p ON power > least AND p.time <= checked @ 3
          FARMS CROSS JOIN (SELECT now() - INTERVAL '1 day' AS start) t ASOF JOIN fleet p ON p.time > start AND p.time <= checked @ 3
          FARMS CROSS JOIN (SELECT INTERVAL '-1 day' AS back) t ASOF JOIN fleet p ON p.time BETWEEN checked + back AND checked + INTERVAL '0' @ 3
          FARMS CROSS JOIN (SELECT now() AS at) t ASOF JOIN fleet p ON p.time <= at - INTERVAL '1 s' AND p.time >= since @ 3
          (SELECT 0 AS least, now() AS time) f ASOF JOIN fleet p ON power > least AND p.time <= f.time @ 3
          (SELECT min(time) AS b FROM fleet) f ASOF JOIN fleet p ON p.time <= now() AND p.time > b @ 2
          (SELECT time_bucket('1 min', time) AS b FROM fleet WHERE power = 1 GROUP BY 1) f ASOF JOIN fleet p ON p.time <= now() AND p.time > b @ 2
          (SELECT time AS b FROM fleet WHERE power = 1 UNION ALL SELECT time FROM fleet WHERE power = 9) f ASOF JOIN fleet p ON p.time <= now() AND p.time > b @ 2
          FARMS ASOF JOIN fleet p ON p.time BETWEEN since AND now() @ 1
          FARMS ASOF JOIN fleet p ON p.time >= since AND p.time BETWEEN '2020-01-01' AND now() @ 1
          FARMS ASOF JOIN fleet p ON p.time >= since AND p.time < now() AND extract(hour FROM p.time) BETWEEN 0 AND 23 @ 1
          (SELECT min(time) AS b FROM fleet) f CROSS JOIN FARMS ASOF JOIN fleet p ON p.time > b AND power <= length(v.farm) @ 2
          FARMS CROSS JOIN LATERAL (SELECT b FROM (SELECT min(time) AS b FROM fleet WHERE farm = v.farm) m, (VALUES (1)) o) f ASOF JOIN fleet p ON p.time > b AND power <= length(v.farm) @ 2
          FARMS ASOF JOIN fleet p ON power <= length(v.farm) AND p.time <= (SELECT now()) @ 3
          FARMS ASOF JOIN fleet p ON p.farm = v.farm AND p.time BETWEEN since AND (SELECT now()) @ 1
          FARMS ASOF JOIN fleet p ON p.time <= now() AND power <= length(v.farm) AND p.time >= since @ 3
          (SELECT min(time) AS b FROM fleet) f ASOF JOIN fleet p ON p.time BETWEEN b AND now() @ 1
          FARMS ASOF JOIN fleet p ON power > 0 AND p.time <= (SELECT now()) @ 3
          FARMS ASOF JOIN fleet p ON power <= (SELECT 2.5) @ 2
          FARMS ASOF JOIN fleet p ON p.time <= (SELECT now()) AND power <= length(v.farm) AND p.time >= since @ 3
          FARMS ASOF JOIN fleet p ON p.time <= (SELECT checked) @ 3
          FARMS ASOF JOIN fleet p ON p.time <= (SELECT now()) AND power <= length(v.farm) @ 3
          FARMS ASOF JOIN fleet p ON p.time <= (SELECT now()) AND power >= length(v.farm) - 4 @ 3
          FARMS ASOF JOIN fleet p ON p.time <= (SELECT now()) AND power > (SELECT 0) @ 3
          FARMS ASOF JOIN fleet p ON power > (SELECT 0) AND p.time <= (SELECT now()) AND power >= length(v.farm) - 4 @ 3
          FARMS ASOF JOIN fleet p ON power > (SELECT 0) AND p.time <= now() @ 1
          FARMS ASOF JOIN fleet p ON p.time > '2020-01-01' AND p.time <= (SELECT now()) AND p.time >= since @ 3
          FARMS ASOF JOIN fleet p ON p.time BETWEEN '2020-01-01' AND now() AND p.time >= since @ 1
          FARMS ASOF JOIN fleet p ON p.time BETWEEN (SELECT min(time) FROM fleet) AND (SELECT now()) AND p.time >= since @ 1
          FARMS ASOF JOIN fleet p ON power > (SELECT 1 WHERE v.farm > 'a') AND p.time <= checked @ 2
          (SELECT now() AS at) f ASOF JOIN fleet p ON power > (SELECT 0) AND p.time <= at @ 3
          (SELECT 1 AS kw UNION ALL SELECT 9) f ASOF JOIN fleet p ON power > kw AND p.time < (SELECT now()) @ 2
          """)
  void theNearestRowIsFound(String from, String power) {
    assertThat(client.run("SELECT power FROM " + from.replace("FARMS", FARMS)))
        .containsExactly(power);
  }

  @ParameterizedTest
  @ValueSource(strings = {"checked - p.time >= INTERVAL '0'", "NOT (p.time > checked)"})
  void aLimitNeverDecidesInPlaceOfAnEarlierInequality(String first) {
    assertThat(
            client.failure(
                "SELECT power FROM %s ASOF JOIN fleet p ON %s AND p.time > checked - INTERVAL '9 days'"
                    .formatted(FARMS, first)))
        .hasMessageContaining("as in p.time <= s.time");
  }

  @Test
  void aComparisonWithAConstantSubqueryOnlyFilters() {
    theNearestRowIsFound(
        "FARMS ASOF JOIN fleet p ON power > (SELECT 0) AND p.time <= checked", "3");
  }

  @Test
  void aFilterThatEveryRowPassesChangesNothing() {
    theNearestRowIsFound(
        "FARMS ASOF JOIN fleet p ON p.time <= now() AND p.time >= since AND power <= length(v.farm)",
        "3");
  }

  @Test
  @ExpectedToFail(
      value = "the same text may be meant as a filter, so the join is refused",
      withExceptions = TallowException.class)
  void aSubquerysStartThatIsWrittenFirstDecidesAsRelease060Promised() {
    theNearestRowIsFound(
        "FARMS ASOF JOIN fleet p ON p.time >= (SELECT min(time) FROM fleet)"
            + " AND power <= length(v.farm)",
        "1");
  }

  /** A column that is written out filters, as a literal does. No other gives a second answer. */
  @ParameterizedTest
  @ValueSource(strings = {"p.time >= c - INTERVAL '9 days'", "p.time <= c"})
  void aConstantTimeOfTheLeftSideNeverDecidesInPlaceOfTheRow(String time) {
    String number = "power <= length(v.farm) / 2";
    String first = " ASOF JOIN fleet p ON " + time + " AND " + number;
    theNearestRowIsFound("FARMS JOIN (SELECT now() AS c) t ON true" + first, "2");
    for (String left :
        List.of(
            "FARMS LEFT JOIN (SELECT now() AS c) t ON true",
            "(SELECT DISTINCT *, now() AS c FROM FARMS) v",
            "(SELECT *, (SELECT now()) AS c FROM FARMS) v",
            "(SELECT *, now() AS c FROM FARMS UNION SELECT *, now() FROM FARMS) v")) {
      assertThat(client.failure("SELECT power FROM " + left.replace("FARMS", FARMS) + first))
          .hasMessageContaining("which constant");
      theNearestRowIsFound(left + " ASOF JOIN fleet p ON " + number + " AND " + time, "2");
    }
  }

  /** Each filter stands in each place of each join, with each spelling of its constant. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          FARMS @ VALUE @ true
          FARMS @ (SELECT VALUE) @ false
          FARMS @ (SELECT max(VALUE) FROM fleet) @ false
          FARMS @ CASE WHEN EXISTS (SELECT FROM fleet) THEN VALUE END @ false
          FARMS @ outside @ false
          FARMS CROSS JOIN (SELECT VALUE AS c) t @ c @ true
          FARMS CROSS JOIN (SELECT VALUE AS c) t @ (SELECT c) @ false
          (SELECT *, (SELECT max(VALUE) FROM fleet) AS c FROM FARMS) v @ c @ false
          (SELECT DISTINCT *, VALUE AS c FROM FARMS) v @ c @ false
          (SELECT *, VALUE AS c FROM FARMS UNION ALL SELECT *, VALUE FROM FARMS WHERE farm = 'b') v @ c @ false
          FARMS LEFT JOIN (SELECT VALUE AS c) t ON true @ c @ false
          """)
  void aFilterByAValueThatDependsOnNoRowChangesNothing(
      String left, String spelling, boolean isWrittenOut) {
    Map<String, String> joins =
        Map.of(
            "p.time <= checked", "3",
            "p.time > checked", "4",
            "p.time <= now() AND p.time >= since", "3",
            "p.time >= since AND p.time < checked", "1",
            "power <= length(v.farm) / 2", "2");
    Map<String, String> filters =
        Map.of(
            "power > #", "0",
            "# > power", "9",
            "p.time >= #", "now() - INTERVAL '9 days'");
    joins.forEach((join, power) ->
        filters.forEach((filter, value) -> {
          List<String> parts = List.of(join.split(" AND "));
          for (int place = 0; place <= parts.size(); place++) {
            List<String> on = new ArrayList<>(parts);
            on.add(place, filter.replace("#", spelling));
            String query =
                "SELECT (SELECT power FROM %s ASOF JOIN fleet p ON %s) FROM unnest(ARRAY[VALUE]) o (outside)"
                    .formatted(left, String.join(" AND ", on))
                    .replace("FARMS", FARMS)
                    .replaceAll("VALUE\\b", value);
            // Written first, a start may be meant to decide, or to make a range with a constant
            // end.
            boolean couldDecide =
                place == 0
                    && filter.contains("time")
                    && (join.contains("time") ? join.contains("now()") : !isWrittenOut);
            if (couldDecide) {
              assertThat(client.failure(query)).as(query).hasMessageContaining("which constant");
            } else {
              assertThat(client.run(query)).as(query).containsExactly(power);
            }
          }
        }));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "power > (SELECT 0) AND p.time >= (SELECT min(time) FROM fleet)",
        "power > (SELECT 0) AND p.time <= (SELECT now())",
        "p.time >= (SELECT min(time) FROM fleet) AND power <= length(v.farm)",
        "p.time >= '2020-01-01' AND p.time < now() AND p.time >= since",
        "p.time >= (SELECT min(time) FROM fleet) AND p.time <= (SELECT now()) AND p.time >= since",
        "p.time BETWEEN '2020-01-01' AND '2100-01-01' AND p.time <= now() AND p.time >= since"
      })
  void aJoinIsRefusedIfEitherInequalityCouldBeTheFilter(String on) {
    assertThat(client.failure("SELECT power FROM %s ASOF JOIN fleet p ON %s".formatted(FARMS, on)))
        .hasMessageContaining("which constant");
  }

  @Test
  void constantsForTwoColumnsAreRefused() {
    assertThat(
            client.failure(
                "SELECT power FROM (SELECT 0 AS least, now() AS at) f ASOF JOIN fleet p ON power > least AND p.time <= at"))
        .hasMessageContaining("which constant");
  }

  @Test
  void aConstantOfTheLeftSideStillBoundsGapFilling() {
    assertThat(
            client.run(
                """
                SELECT count(*) FROM (SELECT *, now() - INTERVAL '2 hours' AS since FROM fleet) f
                ASOF JOIN fleet p ON p.time <= f.time WHERE f.time >= since AND f.time < now()
                GROUP BY time_bucket_gapfill('1 hour', f.time)\
                """))
        .containsExactly("null", "3");
  }
}
