package io.tallow.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.tallow.client.ScratchFolder;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows of one file that differ but share tags and time, of which a table would keep only the
 * last. Each row leaves two hashes in one of many temporary files, which are then searched one at a
 * time, so memory does not grow with the file.
 */
final class MergeCheck {
  private static final int ROWS_A_BUCKET = 1 << 20;
  private static final int MOST_BUCKETS = 900;
  private static final int CLASHES_COMPARED = 200;
  private static final int ENTRY_LONGS = 3;

  private record Hashes(long key, long fields) {}

  private record Clash(long firstLine, long secondLine) {}

  private final FileRows rows;
  private final Progress progress;
  private final List<Clash> examples = new ArrayList<>();
  private long clashes;

  MergeCheck(FileRows rows, Progress progress) {
    this.rows = rows;
    this.progress = progress;
  }

  void run() throws IOException {
    try (var scratch = new ScratchFolder("tallow-import")) {
      List<Path> buckets =
          LongStream.rangeClosed(0, Math.min(rows.count() / ROWS_A_BUCKET, MOST_BUCKETS))
              .mapToObj(index -> scratch.path().resolve(Long.toString(index)))
              .toList();
      spread(buckets);
      for (Path bucket : buckets) {
        search(ByteBuffer.wrap(Files.readAllBytes(bucket)).asLongBuffer());
      }
    }
    if (clashes > 0) {
      throw new TransferException(explain());
    }
  }

  private void spread(List<Path> buckets) throws IOException {
    var streams = new ArrayList<DataOutputStream>();
    try {
      for (Path bucket : buckets) {
        streams.add(
            new DataOutputStream(new FastBufferedOutputStream(Files.newOutputStream(bucket))));
      }
      rows.forEach(
          row -> new Hashes(hash(row.nanos(), row.tags()), hash(0, row.fields())),
          batch -> {
            for (FileRows.Prepared<Hashes> entry : batch) {
              long key = entry.value().key();
              DataOutputStream bucket = streams.get(Math.floorMod(key, streams.size()));
              bucket.writeLong(key);
              bucket.writeLong(entry.value().fields());
              bucket.writeLong(entry.line());
            }
            progress.advance("checking", batch.size(), rows.count());
          });
    } finally {
      for (DataOutputStream stream : streams) {
        stream.close();
      }
    }
  }

  private void search(LongBuffer entries) {
    var firstWithKey = new Long2IntOpenHashMap(entries.limit() / ENTRY_LONGS);
    firstWithKey.defaultReturnValue(-1);
    for (int entry = 0; entry < entries.limit(); entry += ENTRY_LONGS) {
      int first = firstWithKey.putIfAbsent(entries.get(entry), entry);
      if (first >= 0
          && entries.get(first + 1) != entries.get(entry + 1)
          && ++clashes <= CLASHES_COMPARED) {
        examples.add(new Clash(entries.get(first + 2), entries.get(entry + 2)));
      }
    }
  }

  private String explain() throws IOException {
    Clash first = Collections.min(examples, Comparator.comparingLong(Clash::secondLine));
    return ("%ss %d and %d differ, but have the same time and tags, so one would overwrite the other"
            + " (%,d such rows). %s. Only if later rows correct earlier ones, give --merge")
        .formatted(rows.place(), first.firstLine(), first.secondLine(), clashes, advice());
  }

  /**
   * A column may number the hours or periods of a day, and as a tag it would leave them all at one
   * time. So one whose cells all hold digits is never simply called a tag.
   */
  private String advice() throws IOException {
    Map<Long, Row> found = clashingRows();
    List<TableShape.Field> fields = rows.shape().fields();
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
            .flatMap(each -> Stream.of(each.firstLine, each.secondLine))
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

  private static boolean differ(Map<Long, Row> found, Clash clash, int field) {
    String first = requireNonNull(found.get(clash.firstLine)).fields().get(field);
    String second = requireNonNull(found.get(clash.secondLine)).fields().get(field);
    return first != null && second != null && !first.equals(second);
  }

  private static long hash(long seed, List<@Nullable String> values) {
    long hash = HashCommon.murmurHash3(seed);
    for (String value : values) {
      for (int index = 0; value != null && index < value.length(); index++) {
        hash = HashCommon.mix(hash ^ value.charAt(index));
      }
      hash = HashCommon.murmurHash3(hash + (value == null ? 1 : 2));
    }
    return hash;
  }
}
