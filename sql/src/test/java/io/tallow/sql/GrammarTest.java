package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GrammarTest {
  private final Client client = new Client();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          -2 ^ 2, 2 ^ 3 ^ 2, 2 * 3 ^ 2, - - 2, 1 - 2 - 3 @ 4|64|18|2|-4
          'a' || 1 + 2, 'a' || 'b' = 'ab', 'a' || 'b' LIKE 'ab' @ a3|true|true
          1 = 2 IS FALSE, NOT 1 = 2, NOT NULL IS NULL, true = NOT false @ true|true|false|true
          1 ISNULL, 1 NOTNULL, NULL IS UNKNOWN, 1 + NULL ISNULL @ false|true|true|true
          2 BETWEEN 1 AND 3 AND false, 2 BETWEEN SYMMETRIC 3 AND 1, 1 IN (1) = true @ false|true|true
          (1, 2) < (1, 3), (1, NULL) = (2, 2), (1, 2) IN ((0, 0), (1, 2)), (1, NULL) IS NOT NULL @ true|false|true|false
          'ab' LIKE ANY (ARRAY['x', 'a%']), 'ab' NOT LIKE ALL (ARRAY['x', 'a%']) @ true|false
          'ab' OPERATOR(pg_catalog.~) '^a' COLLATE pg_catalog.default @ true
          'wtg12'::varchar(3), CAST(1 > 0 AS pg_catalog.text), substring('abc' FOR 2) @ wtg|true|ab
          trim(LEADING FROM '  a'), trim('x' FROM 'xax'), position('b' IN 'a' || 'b') @ a|a|2
          """)
  void operatorsBindAsInPostgres(String expressions, String answer) {
    assertThat(client.run("SELECT " + expressions)).containsExactly(answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 < 2 < 3",
        "SELECT 1::int(3)",
        "SELECT * x FROM fleet",
        "SELECT 1 FROM fleet a JOIN fleet b",
        "SELECT 1 FROM (fleet)",
        "SELECT (1, 2) = (1, 2, 3)",
        "SELECT INTERVAL '1' DAY TO YEAR",
        "SELECT sum(power) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM fleet",
        "SELECT 1 ORDER BY 1 UNION SELECT 2",
        "SELECT 1 LIMIT 1 LIMIT 2",
        "CREATE TABLE t (time TIMESTAMP PRIMARY KEY, CONSTRAINT c v FLOAT8)"
      })
  void whatPostgresCannotParseIsASyntaxError(String statement) {
    assertThat(client.failure(statement).code()).isEqualTo(ErrorCode.SYNTAX_ERROR);
  }

  /** Each pair differs only in what the grammar leaves optional. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 @ SELECT 1 UNION DISTINCT (SELECT 2 INTERSECT SELECT 3)
          SELECT ((SELECT 1) UNION SELECT 2), ((SELECT 1) + 2) @ SELECT (SELECT 1 UNION SELECT 2), (SELECT 1) + 2
          SELECT 1 FROM a, b LEFT OUTER JOIN c USING (k) @ SELECT 1 FROM a CROSS JOIN (b LEFT JOIN c USING (k))
          SELECT 1 FROM a asof JOIN b x ON true @ SELECT 1 FROM a ASOF INNER JOIN b AS x ON true
          SELECT 1 FROM ((SELECT 1) a JOIN b ON true) @ SELECT 1 FROM ((SELECT 1)) a JOIN b ON true
          SELECT 1 GROUP BY a, ROLLUP (b, (c, d)) @ SELECT 1 GROUP BY GROUPING SETS ((a, b, c, d), (a, b), a)
          SELECT 1 GROUP BY CUBE (a, b) @ SELECT 1 GROUP BY GROUPING SETS ((a, b), b, a, ())
          SELECT lag(a IGNORE NULLS) OVER (ROWS 1 PRECEDING) @ SELECT lag(a) IGNORE NULLS OVER (ROWS BETWEEN 1 PRECEDING AND CURRENT ROW)
          SELECT f(a => 1), (x.y).n, a[1][:2], 1 IN (TABLE t) @ SELECT f(a := 1), (public.x.y).n, (a[1])[:2], 1 = ANY (SELECT * FROM t)
          SELECT time, timestamp(3) with time zone 'x' OFFSET 1 ROW FETCH NEXT ROW ONLY @ SELECT time, 'x'::timestamptz(3) LIMIT 1 OFFSET 1
          """)
  void spellingsGiveOneTree(String one, String other) {
    assertThat(treeOf(one)).isEqualTo(treeOf(other));
  }

  /** Without the text that it was written as. */
  private static Query treeOf(String sql) {
    return (Query) SqlEngine.only(new Parser(SqlLimits.DEFAULT).parse(sql));
  }
}
