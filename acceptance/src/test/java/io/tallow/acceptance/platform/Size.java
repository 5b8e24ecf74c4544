package io.tallow.acceptance.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.CodedOutputStream;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.xerial.snappy.Snappy;

/**
 * Something that docs/reference/limits.md lets a client enlarge. Each has a database of its own.
 *
 * @param limit the most that one request may have, on the largest nodes
 * @param setUp statements that come first
 */
record Size(String name, int limit, List<String> setUp, Request request) {
  private static final int BODY_BYTES = 32 << 20;
  private static final String TURBINES =
      "CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, turbine TEXT, "
          + each(20, ", ", i -> "f" + i + " FLOAT")
          + ", PRIMARY KEY (farm, turbine, time)) WITH (regions = 1)";
  private static final String ITS_LAST_MINUTES =
      "INSERT INTO t SELECT now() - s * INTERVAL '1 second', 'f' || n / 20, 't' || n"
          + ", 1.5".repeat(20)
          + " FROM generate_series(1, 600, 2) s, generate_series(1, 100) n";
  private static final String DASHBOARD =
      "SELECT farm, date_bin('1 minute', time), "
          + each(20, ", ", i -> "avg(f%d), min(f%<d), max(f%<d)".formatted(i))
          + " FROM t WHERE time > now() - INTERVAL '1 hour' GROUP BY 1, 2";
  private static final String WIDE =
      "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, "
          + each(4000, ", ", i -> "c" + i + " FLOAT")
          + ", PRIMARY KEY (k, time)) WITH (regions = 1)";
  private static final String NARROW =
      "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v FLOAT, s TEXT, PRIMARY KEY (k, time)) WITH (regions = 1)";
  private static final String ITS_ROWS =
      "INSERT INTO t SELECT now(), 'k' || n, n, 'text' || n FROM generate_series(1, 50000) n";

  /** One request with so many of the thing. Those of another round are new ones. */
  interface Request {
    Reply send(TallowClient client, String database, int count, int round) throws IOException;
  }

  private interface Text {
    String of(int count, int round);
  }

  static List<Size> all() {
    return List.of(
        lines(
            "series_under_a_dashboard",
            BODY_BYTES / 40,
            List.of(TURBINES, ITS_LAST_MINUTES, DASHBOARD, DASHBOARD, DASHBOARD, DASHBOARD),
            (n, round) ->
                each(n, "\n", i -> "t,farm=n" + i / 20 + ",turbine=" + round + "_" + i + " f0=1")),
        lines(
            "series_under_a_quota",
            BODY_BYTES / 20,
            List.of(NARROW, "ALTER DATABASE series_under_a_quota SET (max_series = 1000000000)"),
            (n, round) -> each(n, "\n", i -> "t,k=" + round + "_" + i + " v=1")),
        lines(
            "rows_of_one_series",
            BODY_BYTES / 20,
            List.of(NARROW),
            (n, round) -> each(n, "\n", i -> "t v=1 " + ((long) round * BODY_BYTES - i))),
        lines(
            "long_tags",
            BODY_BYTES / 4120,
            List.of(NARROW),
            (n, round) -> each(n, "\n", i -> "t,k=" + letters(4096, round, i) + " v=1")),
        lines(
            "long_strings",
            BODY_BYTES / 65_600,
            List.of(NARROW),
            (n, round) ->
                each(n, "\n", i -> "t,k=" + i + " s=\"" + letters(65_536, round, i) + "\"")),
        lines(
            "fields_of_a_line",
            BODY_BYTES / 32_000,
            List.of(WIDE),
            (n, round) ->
                each(
                    n,
                    "\n",
                    i -> "t,k=" + round + "_" + i + " " + each(4000, ",", f -> "c" + f + "=1"))),
        lines(
            "shapes_of_rows",
            BODY_BYTES / 200,
            List.of(WIDE),
            (n, round) -> {
              var random = new Random(round);
              return each(
                  n,
                  "\n",
                  i ->
                      "t,k="
                          + i % 3
                          + " "
                          + each(20, ",", f -> "c" + (200 * f + random.nextInt(200)) + "=1")
                          + " "
                          + ((long) round * BODY_BYTES + i));
            }),
        lines(
            "tags_of_a_line",
            BODY_BYTES / 1_000_000,
            List.of(),
            (n, round) ->
                each(
                    n,
                    "\n",
                    i ->
                        "t,"
                            + each(4000, ",", t -> "t" + t + "=" + letters(240, round, i))
                            + " v=1")),
        new Size(
            "samples_of_prometheus",
            8_000_000,
            List.of(),
            (client, database, n, round) ->
                client.post("/api/v1/write?db=" + database, samples(n, round))),
        sql(
            "bytes_of_a_row",
            2000,
            List.of(
                "CREATE TABLE t (time TIMESTAMPTZ, "
                    + each(2000, ", ", i -> "c" + i + " TEXT")
                    + ", PRIMARY KEY (time))",
                "CREATE TABLE source (id INT PRIMARY KEY, s TEXT)",
                "INSERT INTO source VALUES (1, '" + letters(65_000, 0, 0) + "')"),
            (n, _) ->
                "INSERT INTO t (time, %s) SELECT now()%s FROM source"
                    .formatted(each(n, ", ", i -> "c" + i), ", s".repeat(n))),
        sql(
            "rows_of_an_upsert",
            300_000,
            List.of(
                "CREATE TABLE t (id BIGINT PRIMARY KEY, s TEXT, r UUID DEFAULT gen_random_uuid())"),
            (n, round) ->
                "INSERT INTO t (id, s) SELECT n + %d, md5(n::text) FROM generate_series(1, %d) n ON CONFLICT (id) DO UPDATE SET s = t.s || 'x'"
                    .formatted(round * n / 2, n)),
        sql(
            "bytes_of_a_transaction",
            1_000_000,
            List.of(NARROW),
            (n, round) ->
                "BEGIN; TRUNCATE t; INSERT INTO t SELECT now(), '%d_' || n, n, md5(n::text) FROM generate_series(1, %d) n; COMMIT"
                    .formatted(round, n)),
        sql(
            "series_of_a_correction",
            50_000,
            List.of(NARROW, ITS_ROWS),
            (n, round) -> "UPDATE t SET s = repeat(k, 20) WHERE v <= " + n),
        sql(
            "words_of_a_query",
            24_000,
            List.of(NARROW, ITS_ROWS),
            (n, _) ->
                "SELECT count(*) FROM t WHERE k IN ("
                    + each(n, ",", i -> "'" + letters(40, 0, i) + "'")
                    + ")"),
        sql(
            "aggregates",
            8192,
            List.of(NARROW, ITS_ROWS),
            (n, _) ->
                "SELECT count(*) FROM (SELECT k, "
                    + each(n - 1, ", ", i -> "max(v+" + i + ")")
                    + " FROM t WHERE v <= 1000 GROUP BY k) g"),
        sql(
            "groups",
            2_000_000,
            List.of(),
            (n, _) ->
                "SELECT count(*) FROM (SELECT n, count(*) FROM generate_series(1, %d) n GROUP BY n) g"
                    .formatted(n)),
        sql(
            "computed_texts",
            4 << 20,
            List.of(NARROW, ITS_ROWS),
            (n, _) -> "SELECT max(length(lpad(s, %d, k))) FROM t WHERE v <= 200".formatted(n)),
        sql(
            "alarms",
            50_000,
            List.of(NARROW, ITS_ROWS),
            (n, round) ->
                "CREATE OR REPLACE ALERT a%d EVERY '1 second' KEY (k) AS SELECT k, v, s FROM t WHERE v <= %d"
                    .formatted(round, n)),
        new Size(
            "sources_in_influxql",
            256,
            List.of(WIDE, "INSERT INTO t (time, c0) VALUES (now(), 1)"),
            (client, database, n, _) ->
                client.post(
                    "/query?db=" + database,
                    ("q=" + URLEncoder.encode("SELECT mean(*) FROM t" + ", t".repeat(n - 1), UTF_8))
                        .getBytes(UTF_8))),
        // These fill the catalog, and so come last.
        sql(
            "views",
            16,
            List.of(NARROW),
            (n, round) ->
                each(
                    n,
                    "; ",
                    i ->
                        "CREATE OR REPLACE VIEW v%d_%d AS SELECT v, '%s' FROM t"
                            .formatted(round, i, letters(60_000, round, i)))),
        lines(
            "names_of_columns",
            100_000,
            List.of(),
            (n, round) ->
                each(
                    Math.ceilDiv(n, 4000),
                    "\n",
                    i ->
                        "t"
                            + round
                            + "_"
                            + i
                            + " "
                            + each(Math.min(n, 4000), ",", f -> letters(255, i, f) + "=1"))),
        lines(
            "tables",
            10_000,
            List.of(),
            (n, round) -> each(n, "\n", i -> "t" + round + "_" + i + " v=1")),
        sql(
            "regions",
            4096,
            List.of(),
            (n, round) ->
                "CREATE TABLE IF NOT EXISTS t%d (time TIMESTAMPTZ, k TEXT, PRIMARY KEY (k, time)) WITH (regions = %d)"
                    .formatted(round, n)));
  }

  @Override
  public String toString() {
    return name;
  }

  private static Size lines(String name, int limit, List<String> setUp, Text text) {
    return new Size(
        name,
        limit,
        setUp,
        (client, database, count, round) -> client.write(database, text.of(count, round)));
  }

  private static Size sql(String name, int limit, List<String> setUp, Text text) {
    return new Size(
        name,
        limit,
        setUp,
        (client, database, count, round) -> client.sql(database, text.of(count, round)));
  }

  /** One series, whose samples compress to almost nothing. */
  private static byte[] samples(int count, int round) throws IOException {
    var series = new ByteArrayOutputStream();
    var fields = CodedOutputStream.newInstance(series);
    fields.writeByteArray(1, "\n\b__name__\022\001t".getBytes(UTF_8));
    for (int sample = 0; sample < count; sample++) {
      fields.writeByteArray(2, new byte[] {2 << 3, (byte) (1 + round % 100)});
    }
    fields.flush();
    byte[] request = new byte[CodedOutputStream.computeByteArraySize(1, series.toByteArray())];
    CodedOutputStream.newInstance(request).writeByteArray(1, series.toByteArray());
    return Snappy.compress(request);
  }

  private static String each(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(between));
  }

  /** They do not compress. */
  private static String letters(int length, int round, int number) {
    var letters = new StringBuilder(length);
    new Random((long) round << Integer.SIZE | number)
        .ints(length, 'a', 'z' + 1)
        .forEach(letters::appendCodePoint);
    return letters.toString();
  }
}
