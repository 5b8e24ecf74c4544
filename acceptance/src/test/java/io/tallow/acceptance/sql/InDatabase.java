package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives each test a connection to a database of its own. */
@ExtendWith(SqlCluster.Provider.class)
abstract class InDatabase {
  SqlCluster cluster;
  String database;
  Connection connection;

  @BeforeEach
  void connect(SqlCluster shared) throws IOException, SQLException {
    cluster = shared;
    database = shared.newDatabase();
    connection = shared.connect(database);
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  void run(String sql) throws SQLException {
    Jdbc.execute(connection, sql);
  }

  void expect(String sql, String rows) throws SQLException {
    assertThat(Jdbc.query(connection, sql)).as(sql).hasToString(rows);
  }

  void refuse(String sql, String state, String message) {
    assertThatThrownBy(() -> run(sql))
        .as(sql)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).as(sql).isEqualTo(state));
  }
}
