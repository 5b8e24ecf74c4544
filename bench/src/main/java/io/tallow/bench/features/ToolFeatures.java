package io.tallow.bench.features;

import static java.util.stream.Collectors.joining;

import io.tallow.bench.load.Request;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The commands that move data, and the statements that manage tables. */
record ToolFeatures(Session session) {
  void run() throws IOException {
    int rows = session.readings.rows();
    if (session.wants("command: tallow sql")) {
      session.timeRepeatedly("command: tallow sql", 0, () -> tallow("sql", "SELECT 1"));
    }
    for (String format : List.of("csv", "lp")) {
      if (session.wants("command: export and import " + format)) {
        transfer(format, rows);
      }
    }
    if (session.wants("table changes")) {
      changeTables(rows);
    }
  }

  private void transfer(String format, int rows) throws IOException {
    Path file = session.folder.resolve("readings." + format);
    session.timeOnce(
        "command: export " + format,
        rows,
        () -> tallow("export", file.toString(), "--table=" + QueryCase.TABLE));
    if (format.equals("csv")) {
      session.timeOnce(
          "command: import csv",
          rows,
          () -> tallow("import", file.toString(), "--table=imported", "--tags=site,inverter"));
      session.requireRows("imported", "watts", rows);
    } else {
      session.execute("TRUNCATE " + QueryCase.TABLE);
      session.timeOnce("command: import lp", rows, () -> tallow("import", file.toString()));
      session.requireRows(QueryCase.TABLE, "watts", rows);
    }
    Files.delete(file);
  }

  private void changeTables(int rows) throws IOException {
    String alter = "ALTER TABLE " + QueryCase.TABLE;
    time("add and drop a column", alter + " ADD COLUMN extra BIGINT", alter + " DROP COLUMN extra");
    time(
        "rename twice",
        alter + " RENAME TO other",
        "ALTER TABLE other RENAME TO " + QueryCase.TABLE);
    time(
        "create, truncate and drop",
        Readings.definition("brief"),
        "TRUNCATE brief",
        "DROP TABLE brief");
    time(
        "add and drop 4,000 columns",
        alter + forManyColumns(" ADD COLUMN extra%d BIGINT"),
        alter + forManyColumns(" DROP COLUMN extra%d"));
    var compact =
        Request.post("/admin/compact?db=" + Session.DATABASE + "&table=" + QueryCase.TABLE, "");
    session.timeOnce("table changes: compact", rows, () -> session.http.send(compact).orThrow());
    session.requireRows(QueryCase.TABLE, "watts", rows);
  }

  private static String forManyColumns(String action) {
    return IntStream.range(0, 4_000).mapToObj(action::formatted).collect(joining(","));
  }

  private void time(String name, String... statements) throws IOException {
    session.timeRepeatedly(
        "table changes: " + name,
        0,
        () -> {
          for (String statement : statements) {
            session.execute(statement);
          }
        });
  }

  private void tallow(String... arguments) throws IOException {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--db=" + Session.DATABASE, "--url=" + session.url));
    Programs.run(Programs.tallow(all));
  }
}
