package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.http.HttpServer;
import io.tallow.gateway.http.WarmUp;
import io.tallow.gateway.ingest.LineEncoder;
import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Identifiers;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs the code of queries and writes on a new gateway, while the leader keeps clients from it.
 *
 * <p>The first run of any code is slow, and a gateway has one loop for all of it. On busy cores its
 * first clients would wait two seconds. The drill pays that beforehand, on the cluster's own
 * tables, and so also connects to their owners. Its queries name a key that no table should have,
 * or read a few of the newest times. Its rows are encoded and never sent. It ends when clients may
 * come, so after a blackout it never begins. See journal/the-cost-of-a-restart.md.
 */
final class Drill {
  /** The quick compiler takes up a method after about 128 calls. */
  private static final int ROUNDS = 200;

  private static final int MOST_TABLES = 64;
  private static final int MOST_FIELDS = 10;
  private static final int LINES = 8;

  private static final String KEYED = " FROM %1$s WHERE %2$s = 'warm-up %5$d' AND ";
  private static final String LAST_HOUR = "%3$s > now() - INTERVAL '1 hour' AND %3$s <= now()";

  /** Their arguments are the table, its first tag, its time, a field, and the round. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT %3$s, %4$s" + KEYED + LAST_HOUR + " ORDER BY %3$s",
          "SELECT %2$s, date_bin(INTERVAL '1 minute', %3$s), count(%4$s), avg(%4$s), max(%4$s)"
              + (KEYED + LAST_HOUR + " GROUP BY 1, 2"),
          "SELECT %2$s, max(%3$s), last(%4$s, %3$s)" + KEYED + LAST_HOUR + " GROUP BY 1",
          "SELECT %2$s, %3$s FROM %1$s WHERE %3$s > now() - INTERVAL '2 seconds' LIMIT 16",
          "SELECT now(), n %% 8, count(*), avg(sqrt(n)) FROM generate_series(1, 32) AS n GROUP BY 2");

  private record Table(DatabaseView database, TableSchema schema, List<Column> fields) {}

  private final Router router;
  private final Writer writer;
  private final HttpServer server;
  private final List<Table> tables;

  /** The server must ask for no token and no TLS. Use it on the router's loop. */
  Drill(Router router, Writer writer, HttpServer server) {
    this.router = router;
    this.writer = writer;
    this.server = server;
    tables =
        router.mirror().current().databases().values().stream()
            .flatMap(database ->
                database.tables().values().stream()
                    .map(table -> new Table(database, table.schema(), fieldsOf(table.schema()))))
            .filter(Drill::suits)
            .limit(MOST_TABLES)
            .toList();
  }

  private static List<Column> fieldsOf(TableSchema table) {
    return table.fields().stream()
        .filter(field -> field.type() == ColumnType.DOUBLE && isPlain(field.name()))
        .limit(MOST_FIELDS)
        .toList();
  }

  private static List<Column> tagsOf(TableSchema table) {
    return table.visibleColumns().stream().filter(each -> each.role() == ColumnRole.TAG).toList();
  }

  private static boolean suits(Table table) {
    TableSchema schema = table.schema();
    List<Column> tags = tagsOf(schema);
    return !schema.isView()
        && !schema.isMaterialized()
        && schema.hasTime()
        && isPlain(schema.name())
        && !table.fields().isEmpty()
        && schema.firstTagId() != TableSchema.NO_TAG
        && tags.stream().allMatch(tag -> tag.type() == ColumnType.TEXT && isPlain(tag.name()));
  }

  /** Such a name needs no escapes in a line. */
  private static boolean isPlain(String name) {
    return name.matches("\\w+");
  }

  void start() {
    run(0);
  }

  void plan(int round, java.util.concurrent.CompletableFuture<?> over) {
    if (round >= io.tallow.model.K.d("drill",0) || tables.isEmpty() || over.isDone()) {
      System.err.println("DRILL " + round);
      return;
    }
    Table table = tables.get(round % tables.size());
    String sql = query(table, round);
    WarmUp.ask(server, router.loop(), sql.contains("generate_series") ? sql : "EXPLAIN " + sql).thenRun(() -> plan(round + 1, over));
    Body lines = Body.copyOf(lines(table, round).getBytes(UTF_8));
    writer.encodeInVain(table.database(), LineEncoder.of(lines, Precision.NANOSECONDS));
  }

  private void run(int round) {
    if (round == ROUNDS || tables.isEmpty() || router.isFit()) {
      return;
    }
    Table table = tables.get(round % tables.size());
    WarmUp.ask(server, router.loop(), query(table, round)).thenRun(() -> run(round + 1));
    Body lines = Body.copyOf(lines(table, round).getBytes(UTF_8));
    writer.encodeInVain(table.database(), LineEncoder.of(lines, Precision.NANOSECONDS));
  }

  /** It names the database in its text, and so counts as no tenant's traffic. */
  private static String query(Table table, int round) {
    TableSchema schema = table.schema();
    return "/* warm-up */ "
        + QUERIES
            .get(round % QUERIES.size())
            .formatted(
                Identifiers.quote(table.database().database().name())
                    + "."
                    + Identifiers.quote(schema.name()),
                Identifiers.quote(schema.column(schema.firstTagId()).name()),
                Identifiers.quote(schema.timeColumn().name()),
                Identifiers.quote(table.fields().getFirst().name()),
                round);
  }

  private String lines(Table table, int round) {
    long now = router.loop().wallNanos();
    return IntStream.range(round, round + LINES)
        .mapToObj(n ->
            table.schema().name()
                + tagsOf(table.schema()).stream()
                    .map(tag -> "," + tag.name() + "=t" + n)
                    .collect(joining())
                + table.fields().stream()
                    .map(field -> field.name() + "=" + n + ".25")
                    .collect(joining(",", " ", " " + now)))
        .collect(joining("\n"));
  }
}
