package io.tallow.bench.features;

import io.tallow.client.Rows;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.IntStream;

/** Every kind of query, over HTTP and over the PostgreSQL protocol. */
record QueryFeatures(Session session) {
  void run() throws IOException {
    for (QueryCase query : QueryCase.all(session.readings)) {
      String overHttp = "query over HTTP: " + query.name();
      if (session.wants(overHttp)) {
        session.timeRepeatedly(overHttp, session.readings.rows(), () -> askOverHttp(query));
      }
      String overPostgres = "query over PostgreSQL: " + query.name();
      if (session.wants(overPostgres)) {
        try (Connection connection = session.connectPostgres();
            PreparedStatement statement = connection.prepareStatement(query.sql())) {
          session.timeRepeatedly(
              overPostgres, session.readings.rows(), () -> ask(statement, query));
        } catch (SQLException failure) {
          throw new IOException(failure.getMessage(), failure);
        }
      }
    }
  }

  private void askOverHttp(QueryCase query) throws IOException {
    Rows answer = session.execute(query.sql());
    int last = answer.columns().size() - 1;
    query.check(
        answer.size(),
        IntStream.range(0, answer.size()).mapToDouble(row -> answer.real(row, last)).sum());
  }

  private static void ask(PreparedStatement statement, QueryCase query) throws IOException {
    try (ResultSet answer = statement.executeQuery()) {
      int last = answer.getMetaData().getColumnCount();
      long rows = 0;
      double sum = 0;
      for (; answer.next(); rows++) {
        sum += answer.getDouble(last);
      }
      query.check(rows, sum);
    } catch (SQLException failure) {
      throw new IOException(query.sql() + ": " + failure.getMessage(), failure);
    }
  }
}
