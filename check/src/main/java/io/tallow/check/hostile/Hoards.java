package io.tallow.check.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a crowd of connections sends to make a gateway keep things: replies, bytes or cursors. */
final class Hoards {
  /** Every connection of a crowd sends these bytes, and reads nothing. */
  record Hoard(String shape, boolean isPostgres, int connections, byte[] bytes) {}

  private Hoards() {}

  /** One of each kind. */
  static List<Hoard> of(String database) {
    String line = "events,farm=f1 note=\"" + "n".repeat(1000) + "\"\n";
    String meters =
        IntStream.range(0, 5000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    return List.of(
        http("console files", 300, request("GET", "/console/uplot.js", "").repeat(200)),
        http("lists of procedures", 300, request("GET", "/admin/procedures?finished=10000", "")),
        http("catalogs", 300, request("GET", "/admin/catalog?db=" + database, "").repeat(20)),
        http("flushes", 300, request("POST", "/admin/flush?db=" + database, "")),
        http("writes", 300, request("POST", "/write?db=" + database, line.repeat(130))),
        http("endless heads", 1500, "GET /ping HTTP/1.1\r\n" + "a:b\r\n".repeat(5000)),
        postgres(
            "pipelines",
            300,
            IntStream.range(0, 100)
                .mapToObj(_ -> "SELECT repeat('x', 8000), '" + "x".repeat(2000) + "'")
                .toList()),
        postgres(
            "cursors read to their end",
            4,
            IntStream.range(0, 300)
                .mapToObj(
                    ("BEGIN; DECLARE c%1$d CURSOR FOR SELECT 1 IN ("
                            + meters
                            + "); FETCH ALL c%1$d")
                        ::formatted)
                .toList()),
        postgres(
            "idle cursors",
            20,
            IntStream.range(0, 15)
                .mapToObj(
                    "DECLARE c%d CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 100000)"
                        ::formatted)
                .toList()));
  }

  private static String request(String method, String target, String body) {
    return "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, target, body.length(), body);
  }

  private static Hoard http(String shape, int connections, String requests) {
    return new Hoard(shape, false, connections, requests.getBytes(UTF_8));
  }

  private static Hoard postgres(String shape, int connections, List<String> statements) {
    int framing = 1 + Integer.BYTES + 1;
    var bytes = ByteBuffer.allocate(statements.stream().mapToInt(s -> s.length() + framing).sum());
    for (String statement : statements) {
      bytes.put((byte) 'Q').putInt(statement.length() + framing - 1);
      bytes.put(statement.getBytes(UTF_8)).put((byte) 0);
    }
    return new Hoard(shape, true, connections, bytes.array());
  }
}
