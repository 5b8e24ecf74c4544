package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The third argument of time_bucket is a zone or an origin, so another use must say which. */
class BucketParametersTest extends InDatabase {
  @ParameterizedTest
  @CsvSource({"time >= $1, timestamptz", "site = $1, text", "true, text"})
  void aLaterUseDecidesTheType(String condition, String type) throws SQLException {
    run("CREATE TABLE m (time TIMESTAMP, site TEXT, PRIMARY KEY (site, time))");
    String bucket = "time_bucket('1 hour', time, $1)";
    String query = "SELECT %s, count(*) FROM m WHERE %s GROUP BY %1$s".formatted(bucket, condition);

    // The driver numbers its one placeholder $1, so the other uses can name it.
    try (var statement = connection.prepareStatement(query.replaceFirst("\\$1", "?"))) {
      assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo(type);
    }
  }
}
