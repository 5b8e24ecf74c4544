package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalTest {
  private final Client client = new Client();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM fleet, fleet @ specified more than once
          SELECT power FROM fleet a, fleet b @ ambiguous
          SELECT * FROM fleet a ASOF JOIN fleet b ON a.farm = b.farm @ needs an inequality
          SELECT 1 UNION SELECT 2, 3 @ same number of columns
          SELECT lag(power) FROM fleet @ requires an OVER clause
          SELECT 1 FROM fleet WHERE rank() OVER () = 1 @ not allowed in WHERE
          SELECT (SELECT * FROM generate_series(1, 2)) @ more than one row
          WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT max(n) FROM r) SELECT * FROM r @ recursive reference
          SELECT locf(max(power), treat_null_as_missing => false) FROM fleet @ keeps nulls
          SELECT * FROM fleet FOR UPDATE @ FOR UPDATE
          SELECT * INTO copy FROM fleet @ SELECT INTO
          SELECT to_number(farm, '99') FROM fleet @ to_number
          SELECT 1::jsonb @ jsonb
          SELECT 1 <-> 2 @ operator <->
          SELECT date_bin('1 month', time) FROM fleet @ time_bucket
          SELECT date_bin('0 s', time) FROM fleet @ greater than zero
          SELECT locf(max(power)) FROM fleet @ time_bucket_gapfill
          SELECT time_bucket_gapfill('1 hour', time) FROM fleet GROUP BY 1 @ a start and a finish
          SELECT "power" FROM fleet @ column "power" does not exist
          SELECT power FROM fleet WHERE power > > 1 @ at or near ">"
          SELECT FROM fleet @ at or near
          SELECT * FROM fleet WHERE time > now() - 1h @ at or near "1h"
          SELECT * FROM fleet WHERE time > now() - 15m @ INTERVAL '1 hour'
          SELECT * FROM fleet WHERE farm = "marge" @ text takes single ones
          SELECT last(power) FROM fleet @ last(power, time)
          SELECT $1 @ no parameter $1
          SELECT 'open @ unterminated
          SELECT 1; SELECT 2 @ one statement
          MERGE INTO fleet @ MERGE
          CREATE INDEX i ON fleet (lower(farm)) @ an expression
          BEGIN ISOLATION LEVEL SERIALIZABLE @ isolation level
          SET client_encoding = 'LATIN1' @ client_encoding
          INSERT INTO fleet (farm) VALUES ('a') @ not-null
          INSERT INTO fleet (time, power) VALUES (now(), true) @ is of type double precision
          INSERT INTO fleet (time, power) VALUES (now(), 1), (now()) @ row 2
          INSERT INTO fleet (time, energy) VALUES (now(), -1) @ out of range
          DROP TABLE system.nodes @ system table
          CREATE TABLE t (time TIMESTAMP, farm TEXT REFERENCES farms) @ REFERENCES
          CREATE TABLE t (time TIMESTAMP, built TIMESTAMP, PRIMARY KEY (time, built)) @ one TIMESTAMP
          CREATE TABLE t (a TEXT PRIMARY KEY, b TEXT PRIMARY KEY) @ multiple primary keys
          CREATE TABLE t (time TIMESTAMP, id FLOAT8, PRIMARY KEY (id, time)) @ must be TEXT
          CREATE TABLE t (time TIMESTAMP PRIMARY KEY, v FLOAT8 CHECK (v > 0)) @ CHECK
          CREATE TABLE t (time TIMESTAMP PRIMARY KEY, k VARCHAR(0)) @ at least 1
          CREATE TABLE t (time TIMESTAMPTZ(0) PRIMARY KEY) @ a precision
          CREATE TABLE t (time TIMESTAMP PRIMARY KEY) WITH (shards = 2) @ shards
          CREATE TABLE t (time TIMESTAMP PRIMARY KEY) WITH (regions = 0) @ at least 1
          ALTER TABLE fleet SET (ttl = 30) @ with a unit
          ALTER TABLE fleet SET (regions = 2) @ regions
          """)
  void theErrorNamesTheCause(String statement, String cause) {
    TallowException failure = client.failure(statement);
    assertThat(failure).hasMessageContaining(cause);
    assertThat(failure.code().httpStatus()).isEqualTo(400);
    assertThat(client.backend.changes).isEmpty();
    assertThat(client.backend.writtenVersions).isEmpty();
  }

  /** Words of valid statements, shuffled a little, must never reach an internal error. */
  @Test
  void mangledStatementsFailCleanly() {
    List<String> valid =
        List.of(
            "SELECT DISTINCT ON ( farm ) farm , CASE WHEN power BETWEEN 1 AND 2 THEN - energy ELSE 0 END AS x FROM fleet f WHERE f . turbine NOT IN ( 'a' , NULL ) ORDER BY farm DESC NULLS LAST LIMIT 5 OFFSET 1",
            "WITH s ( a ) AS ( SELECT time AT TIME ZONE 'UTC' , * FROM fleet ) SELECT extract ( hour FROM a ) , count ( DISTINCT farm ) FILTER ( WHERE farm LIKE 'a' ESCAPE '' ) FROM s GROUP BY 1 HAVING count ( * ) > 0",
            "SELECT time_bucket_gapfill ( INTERVAL '1 day' * 2 , time , now ( ) , now ( ) + '3 days' ) , locf ( percentile_cont ( 0.5 ) WITHIN GROUP ( ORDER BY power ) ) FROM ( SELECT * FROM fleet ) x GROUP BY 1",
            "SELECT trim ( BOTH 'a' FROM farm ) || substring ( farm FROM 1 FOR 2 ) , CAST ( power AS numeric ( 5 , 2 ) ) :: text , farm = ANY ( ARRAY [ 'a' ] ) IS NOT TRUE FROM fleet FETCH FIRST 1 ROWS ONLY",
            "SELECT a . farm , lag ( b . power ) IGNORE NULLS OVER ( PARTITION BY a . farm ORDER BY b . time RANGE BETWEEN '1 hour' PRECEDING AND CURRENT ROW ) FROM fleet a FULL JOIN fleet b USING ( turbine )",
            "SELECT farm , ( SELECT max ( power ) FROM fleet b WHERE b . farm = a . farm ) FROM fleet a WHERE NOT EXISTS ( SELECT 1 FROM fleet c WHERE c . time < a . time ) GROUP BY ROLLUP ( farm ) EXCEPT VALUES ( 'a' , 1 )",
            "SELECT * FROM generate_series ( 1 , 3 ) n , LATERAL ( SELECT * FROM fleet WHERE power > n ORDER BY time DESC LIMIT 1 ) x ASOF LEFT JOIN fleet y ON x . farm = y . farm AND y . time <= x . time WHERE n IN ( SELECT 2 )",
            "INSERT INTO north . fleet ( time , farm , power ) VALUES ( now ( ) , 'a' , 1e3 ) , ( now ( ) , DEFAULT , 2 ^ 2 )",
            "CREATE TABLE IF NOT EXISTS t ( time TIMESTAMP WITH TIME ZONE , a TEXT TAG , PRIMARY KEY ( a , time ) ) WITH ( ttl = '1 day' )",
            "ALTER TABLE fleet ADD COLUMN b BIGINT UNSIGNED , DROP power , RENAME TO x , SET ( ttl = none )");
    List<String> words = valid.stream().flatMap(sql -> Stream.of(sql.split(" "))).toList();
    client.backend.add(1, "a", "t01", 1.5);
    Random random = new Random(Long.getLong("tallow.seed", 1));
    Map<String, String> internalErrors = new TreeMap<>();
    int accepted = 0;
    for (int attempt = Integer.getInteger("tallow.attempts", 20_000); attempt > 0; attempt--) {
      List<String> statement =
          new ArrayList<>(List.of(valid.get(attempt % valid.size()).split(" ")));
      for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
        int at = random.nextInt(statement.size());
        String word = words.get(random.nextInt(words.size()));
        switch (random.nextInt(3)) {
          case 0 -> statement.remove(at);
          case 1 -> statement.add(at, word);
          default -> statement.set(at, word);
        }
      }
      String sql = String.join(" ", statement);
      try {
        client.run(sql);
        accepted++;
      } catch (TallowException refusal) {
        assertThat(refusal.code().httpStatus()).as(sql).isIn(400, 404);
      } catch (CompletionException crash) {
        internalErrors.putIfAbsent(
            crash.getCause() + " at " + Stream.of(crash.getCause().getStackTrace()).findFirst(),
            sql);
      }
    }
    assertThat(internalErrors).isEmpty();
    assertThat(accepted).isGreaterThan(100);
  }
}
