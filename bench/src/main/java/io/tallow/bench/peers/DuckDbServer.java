package io.tallow.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallow.client.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * DuckDB is a library, so this gives it a process that can be pinned like the other servers. It
 * answers a statement in the form of Tallow's replies.
 */
public final class DuckDbServer {
  private DuckDbServer() {}

  /** The arguments are the database's file and a port. */
  public static void main(String[] arguments) throws IOException, SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:" + arguments[0]);
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1]));
    HttpServer.create(address, 0, "/", exchange -> answer(connection, exchange)).start();
  }

  private static void answer(Connection connection, HttpExchange exchange) throws IOException {
    int status = 200;
    Map<String, Object> reply = new LinkedHashMap<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(new String(exchange.getRequestBody().readAllBytes(), UTF_8))) {
        read(statement.getResultSet(), reply);
      }
    } catch (SQLException failure) {
      status = 400;
      reply = Map.of("error", failure.toString());
    }
    byte[] body = Json.MAPPER.writeValueAsBytes(reply);
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static void read(ResultSet result, Map<String, Object> reply) throws SQLException {
    List<Map<String, String>> columns = new ArrayList<>();
    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
      columns.add(Map.of("name", result.getMetaData().getColumnLabel(column)));
    }
    List<Object[]> rows = new ArrayList<>();
    while (result.next()) {
      Object[] row = new Object[columns.size()];
      for (int column = 0; column < row.length; column++) {
        Object cell = result.getObject(column + 1);
        row[column] =
            cell instanceof Timestamp time
                ? time.toLocalDateTime().toInstant(ZoneOffset.UTC).toString()
                : cell;
      }
      rows.add(row);
    }
    reply.put("columns", columns);
    reply.put("rows", rows);
  }
}
