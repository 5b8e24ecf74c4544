package io.tallow.check.scenario;

import io.tallow.check.overlaps.Rig;
import io.tallow.check.overlaps.Rig.Answer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL connection that gives errors as answers. */
record SqlConnection(Connection jdbc) implements Rig.Connection {
  @Override
  public Answer send(String text) {
    try (Statement statement = jdbc.createStatement()) {
      return new Answer(
          Answer.OK, "", statement.execute(text) ? rowsOf(statement.getResultSet()) : List.of());
    } catch (SQLException failure) {
      return failed(failure);
    }
  }

  static Answer failed(SQLException failure) {
    return new Answer(
        String.valueOf(failure.getSQLState()), String.valueOf(failure.getMessage()), List.of());
  }

  private static List<List<String>> rowsOf(ResultSet result) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(new ArrayList<>());
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        rows.getLast().add(String.valueOf(result.getString(column)));
      }
    }
    return rows;
  }

  @Override
  public void close() throws IOException {
    try {
      jdbc.close();
    } catch (SQLException failure) {
      throw new IOException(failure);
    }
  }
}
