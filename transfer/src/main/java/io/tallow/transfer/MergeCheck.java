package io.tallow.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.tallow.transfer.SharedKeys.Hashes;
import io.tallow.transfer.SharedKeys.Pair;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses rows of one file that share tags and time, of which a table would keep only the last. */
final class MergeCheck {
  private final FileRows rows;
  private final Progress progress;
  private final SharedKeys shared;
  private final List<Pair> examples;

  MergeCheck(FileRows rows, Progress progress) {
    this.rows = rows;
    this.progress = progress;
    shared =
        new SharedKeys(
            rows,
            row ->
                Optional.of(
                    new Hashes(
                        SharedKeys.hash(row.nanos(), row.tags()),
                        SharedKeys.hash(0, row.fields()))),
            progress);
    examples = shared.differing.examples;
  }

  /** A logger may write a reading twice, but in an export each of two equal rows counts. */
  void run(boolean isExport) throws IOException {
    shared.find("checking");
    if (shared.differing.count > 0) {
      throw new TransferException(explain());
    }
    if (shared.equal.count > 0) {
      Pair first = shared.equal.first();
      String fact =
          "%ss %d and %d are equal, and a table with a key keeps only one of them (%,d such rows)"
              .formatted(rows.place(), first.firstLine(), first.secondLine(), shared.equal.count);
      if (isExport) {
        throw new TransferException(
            fact + ". --merge accepts that, and --no-time makes a new table without a key");
      }
      progress.note(fact);
    }
  }

  private String explain() throws IOException {
    Pair first = shared.differing.first();
    return ("%ss %d and %d differ, but have the same time and tags, so one would overwrite the other"
            + " (%,d such rows). %s. Only if later rows correct earlier ones, give --merge")
        .formatted(
            rows.place(), first.firstLine(), first.secondLine(), shared.differing.count, advice());
  }

  /**
   * A column may number the hours or periods of a day, and as a tag it would leave them all at one
   * time. So one whose cells all hold digits is never simply called a tag.
   */
  private String advice() throws IOException {
    Map<Long, Row> found = clashingRows();
    List<TableColumn> fields = rows.shape().fields();
    List<Integer> telling =
        IntStream.range(0, fields.size())
            .filter(index -> !rows.hasFractions(index))
            .filter(index -> examples.stream().allMatch(clash -> differ(found, clash, index)))
            .limit(3)
            .boxed()
            .toList();
    if (telling.isEmpty()) {
      return "No one column tells them all apart. Name every column of the time in --time, every"
          + " one that names a series in --tags, and give --zone if a clock change repeats the time";
    }
    String names = CsvHeader.list(telling.stream().map(at -> fields.get(at).name()).toList());
    boolean mayBeTime =
        telling.stream()
            .anyMatch(at ->
                found.values().stream()
                    .allMatch(row -> String.valueOf(row.fields().get(at)).matches(".*\\d.*")));
    return mayBeTime
        ? "They differ in "
            + names
            + ". A part of the time, such as an hour, belongs in --time, and a numbered period of"
            + " the day in --period COLUMN=MINUTES. Only what names a series or an event belongs in --tags"
        : "Add a column that tells them apart to --tags (" + names + ")";
  }

  private Map<Long, Row> clashingRows() throws IOException {
    Set<Long> lines =
        examples.stream()
            .flatMap(each -> Stream.of(each.firstLine(), each.secondLine()))
            .collect(toSet());
    var found = new HashMap<Long, Row>();
    rows.forEach(
        row -> row,
        batch ->
            batch.stream()
                .filter(entry -> lines.contains(entry.line()))
                .forEach(entry -> found.put(entry.line(), entry.row())));
    return found;
  }

  private static boolean differ(Map<Long, Row> found, Pair clash, int field) {
    String first = requireNonNull(found.get(clash.firstLine())).fields().get(field);
    String second = requireNonNull(found.get(clash.secondLine())).fields().get(field);
    return first != null && second != null && !first.equals(second);
  }
}
