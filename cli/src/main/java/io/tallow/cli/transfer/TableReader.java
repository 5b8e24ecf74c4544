package io.tallow.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a whole table in order of time, in pages that each cover a stretch of it. */
final class TableReader {
  private static final int CELLS_A_PAGE = 200_000;
  private static final int MOST_PARTS = 64;

  /** Spells some rows. Several threads call it at once. */
  interface Speller {
    String spell(List<Row> rows) throws IOException;
  }

  private record Spelled(byte[] text, int rows) {}

  private final TallowClient client;
  private final String database;
  private final TableShape shape;
  private final String filter;
  private final Progress progress;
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

  /** Writes every row, and returns their number. */
  long copyTo(OutputStream out, Speller speller) throws IOException {
    var pages =
        new InOrder<Spelled>(
            InOrder.USEFUL_THREADS,
            page -> {
              out.write(page.text());
              done += page.rows();
              progress.show("exporting", done, total);
            });
    Parallel.Action<String> start = condition -> pages.start(() -> fetch(condition, speller));
    if (shape.time() == null) {
      start.apply("(" + filter + ")");
    } else {
      cut("(" + filter + ")", start);
    }
    pages.finish();
    return done;
  }

  /** Cuts a stretch until its parts are small, however unevenly the rows are spread. */
  private void cut(String condition, Parallel.Action<String> pages) throws IOException {
    String time = Sql.name(requireNonNull(shape.time()));
    Rows extent = select("count(*), min(%s), max(%1$s)".formatted(time), condition);
    long count = extent.integer(0, 0);
    total = Math.max(total, count);
    if (count == 0) {
      return;
    }
    Instant first = extent.time(0, 1);
    Duration span = Duration.between(first, extent.time(0, 2));
    long pageCount = Math.ceilDiv(count * shape.columnNames().size(), CELLS_A_PAGE);
    if (pageCount == 1 || span.isZero()) {
      pages.apply(condition);
      return;
    }
    Duration step = span.dividedBy(Math.min(pageCount * 4 / 3, MOST_PARTS)).plusNanos(1);
    for (Duration start = Duration.ZERO; start.compareTo(span) <= 0; start = start.plus(step)) {
      Duration end = Collections.min(List.of(start.plus(step).minusNanos(1), span));
      cut(
          "(%s) AND %s BETWEEN %s AND %s"
              .formatted(
                  filter, time, Sql.literal(first.plus(start)), Sql.literal(first.plus(end))),
          pages);
    }
  }

  private Spelled fetch(String condition, Speller speller) throws IOException {
    int firstTag = shape.time() == null ? 0 : 1;
    Rows page = select(shape.quotedColumns(), condition + " ORDER BY 1");
    var rows = new ArrayList<Row>(page.size());
    int firstField = firstTag + shape.tags().size();
    Instant time = Instant.EPOCH;
    for (int row = 0; row < page.size(); row++) {
      if (firstTag > 0 && (row == 0 || !page.text(row, 0).equals(page.text(row - 1, 0)))) {
        time = page.time(row, 0);
      }
      var values = new ArrayList<@Nullable String>();
      page.rows().get(row).forEach(cell -> values.add(cell == null ? null : cell.toString()));
      rows.add(
          new Row(
              time,
              values.subList(firstTag, firstField),
              values.subList(firstField, values.size())));
    }
    return new Spelled(speller.spell(rows).getBytes(UTF_8), rows.size());
  }

  private Rows select(String columns, String rest) throws IOException {
    return client.execute(
        database, "SELECT " + columns + " FROM " + Sql.name(shape.name()) + " WHERE " + rest);
  }
}
