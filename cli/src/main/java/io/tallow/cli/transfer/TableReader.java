package io.tallow.cli.transfer;

import io.tallow.check.client.Parallel;
import io.tallow.check.client.Rows;
import io.tallow.check.client.Sql;
import io.tallow.check.client.TallowClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads a whole table in order of time, in pages that each cover a stretch of it. */
final class TableReader {
  private static final int CELLS_A_PAGE = 500_000;
  private static final int PAGES_AHEAD = 2;
  private static final int MOST_PARTS = 64;

  interface Visitor {
    void visit(Row row) throws IOException;
  }

  private final TallowClient client;
  private final String database;
  private final TableShape shape;
  private final String filter;
  private final Progress progress;
  private final Queue<Future<Rows>> fetching = new ArrayDeque<>();
  private long total;
  private long done;

  /** The filter is a SQL condition. */
  TableReader(
      TallowClient client, String database, TableShape shape, String filter, Progress progress) {
    this.client = client;
    this.database = database;
    this.shape = shape;
    this.filter = filter;
    this.progress = progress;
  }

  /** Returns the number of rows. */
  long forEach(Visitor visitor) throws IOException {
    read("(" + filter + ")", visitor);
    while (!fetching.isEmpty()) {
      deliver(Parallel.join(fetching.remove()), visitor);
    }
    return done;
  }

  /** Cuts a stretch until its parts are small, however unevenly the rows are spread. */
  private void read(String condition, Visitor visitor) throws IOException {
    String time = Sql.name(shape.time());
    Rows extent = select("count(*), min(%s), max(%1$s)".formatted(time), condition);
    long count = extent.integer(0, 0);
    total = Math.max(total, count);
    if (count == 0) {
      return;
    }
    Instant first = extent.time(0, 1);
    Duration span = Duration.between(first, extent.time(0, 2));
    long pages = Math.ceilDiv(count * shape.columnNames().size(), CELLS_A_PAGE);
    if (pages == 1 || span.isZero()) {
      fetching.add(
          Parallel.start(() -> select(shape.quotedColumns(), condition + " ORDER BY " + time)));
      if (fetching.size() > PAGES_AHEAD) {
        deliver(Parallel.join(fetching.remove()), visitor);
      }
      return;
    }
    Duration step = span.dividedBy(Math.min(pages * 4 / 3, MOST_PARTS)).plusNanos(1);
    for (Duration start = Duration.ZERO; start.compareTo(span) <= 0; start = start.plus(step)) {
      Duration end = Collections.min(List.of(start.plus(step).minusNanos(1), span));
      read(
          "(%s) AND %s BETWEEN %s AND %s"
              .formatted(
                  filter, time, Sql.literal(first.plus(start)), Sql.literal(first.plus(end))),
          visitor);
    }
  }

  private void deliver(Rows page, Visitor visitor) throws IOException {
    int firstField = 1 + shape.tags().size();
    Instant time = Instant.EPOCH;
    for (int row = 0; row < page.size(); row++) {
      if (row == 0 || !page.text(row, 0).equals(page.text(row - 1, 0))) {
        time = page.time(row, 0);
      }
      var values = new ArrayList<@Nullable String>();
      page.rows().get(row).forEach(cell -> values.add(cell == null ? null : cell.toString()));
      visitor.visit(
          new Row(time, values.subList(1, firstField), values.subList(firstField, values.size())));
    }
    done += page.size();
    progress.show("exporting", done, total);
  }

  private Rows select(String columns, String rest) throws IOException {
    return client.execute(
        database, "SELECT " + columns + " FROM " + Sql.name(shape.name()) + " WHERE " + rest);
  }
}
