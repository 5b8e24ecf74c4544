package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a table with a key in order of time, in pages that each cover a stretch of it. */
final class TableReader {
  private static final int CELLS_A_PAGE = 200_000;
  private static final int TEXT_BYTES_A_PAGE = 4 << 20;
  private static final int MOST_PARTS = 64;
  private static final long HASHES = 1L << 32;

  /** Spells some rows. Several threads call it at once. */
  interface Speller {
    String spell(List<Row> rows) throws IOException;
  }

  private record Spelled(byte[] text, int rows) {}

  private final OneTable table;
  private final TableShape shape;
  private final String filter;
  private final Progress progress;
  private long total;
  private long done;

  TableReader(OneTable table, Progress progress) {
    this.table = table;
    this.shape = table.shape();
    this.filter = table.filter();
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
    if (shape.time() != null) {
      cut(filter, start);

    } else {
      total = table.select("count(*)", filter).integer(0, 0);
      cutBySeries(filter, pagesFor(filter, total), start);
    }
    pages.finish();
    table.requireSameTags();
    return done;
  }

  /** Cuts a stretch until its parts are small, however unevenly the rows are spread. */
  private void cut(String condition, Parallel.Action<String> pages) throws IOException {
    String time = Sql.name(requireNonNull(shape.time()));
    Rows extent = table.select("count(*), min(%s), max(%1$s)".formatted(time), condition);
    long count = extent.integer(0, 0);
    total = Math.max(total, count);
    if (count == 0) {
      return;
    }
    Instant first = extent.time(0, 1);
    Duration span = Duration.between(first, extent.time(0, 2));
    // Texts are measured only in small stretches, since that reads them.
    long pageCount =
        pagesForCells(count) > 1 && !span.isZero()
            ? pagesForCells(count)
            : pagesFor(condition, count);
    if (pageCount == 1 || span.isZero()) {
      cutBySeries(condition, pageCount, pages);
      return;
    }
    Duration step = span.dividedBy(Math.min(pageCount * 4 / 3, MOST_PARTS)).plusNanos(1);
    for (Duration start = Duration.ZERO; start.compareTo(span) <= 0; start = start.plus(step)) {
      Duration end = Collections.min(List.of(start.plus(step).minusNanos(1), span));
      cut(
          "%s AND %s BETWEEN %s AND %s"
              .formatted(
                  filter, time, Sql.literal(first.plus(start)), Sql.literal(first.plus(end))),
          pages);
    }
  }

  private long pagesFor(String condition, long rows) throws IOException {
    long forTexts = Math.ceilDiv(textBytes(condition), TEXT_BYTES_A_PAGE);
    return Math.min(rows, Math.max(pagesForCells(rows), forTexts));
  }

  private long textBytes(String condition) throws IOException {
    List<String> sums =
        shape.textColumns().stream()
            .map(name -> "sum(octet_length(" + Sql.name(name) + "::text))")
            .toList();
    if (sums.isEmpty()) {
      return 0;
    }
    Rows found = table.select(String.join(", ", sums), condition);
    return IntStream.range(0, sums.size())
        .filter(column -> found.rows().getFirst().get(column) != null)
        .mapToLong(column -> found.integer(0, column))
        .sum();
  }

  private long pagesForCells(long rows) {
    return Math.ceilDiv(rows * shape.columnNames().size(), CELLS_A_PAGE);
  }

  /** Cuts the rows of one moment by a hash of their tags, which spreads any names evenly. */
  private void cutBySeries(String condition, long parts, Parallel.Action<String> pages)
      throws IOException {
    if (parts <= 1) {
      pages.apply(condition);
      return;
    }
    String tags = shape.tagNames().stream().map(Sql::name).collect(joining(", "));
    for (long part = 0; part < parts; part++) {
      pages.apply(
          "%s AND left(md5(concat_ws(',', %s)), 8) BETWEEN '%08x' AND '%08x'"
              .formatted(condition, tags, HASHES * part / parts, HASHES * (part + 1) / parts - 1));
    }
  }

  private Spelled fetch(String condition, Speller speller) throws IOException {
    int firstTag = shape.time() == null ? 0 : 1;

    Rows page = table.select(shape.quotedColumns(), condition + " ORDER BY 1");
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
}
