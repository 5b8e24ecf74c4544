package io.tallow.acceptance.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.util.PGInterval;

/** Runs statements, and reads results into values that can be compared between servers. */
final class Jdbc {
  private Jdbc() {}

  /** DriverManager looks for drivers only once, through whichever thread first uses it. */
  static Connection connect(String address, String database, String user) throws SQLException {
    var settings = new Properties();
    settings.setProperty("user", user);
    settings.setProperty("password", "");
    return new Driver().connect("jdbc:postgresql://" + address + "/" + database, settings);
  }

  static void execute(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static List<List<Object>> query(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return rows(statement.executeQuery(sql));
    }
  }

  static List<List<Object>> rows(ResultSet result) throws SQLException {
    try (result) {
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(value(result, column));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private static Object value(ResultSet result, int column) throws SQLException {
    Object value = result.getObject(column);
    if (value != null && result.getMetaData().getColumnType(column) == Types.TIMESTAMP) {
      return result.getTimestamp(column).toInstant();
    }

    return value instanceof PGInterval ? result.getString(column) : value;
  }
}
