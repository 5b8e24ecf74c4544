package io.tallow.transfer;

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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one file that share a key. Each row leaves two hashes in one of many temporary
 * files, which are then searched one at a time, so memory does not grow with the file.
 */
final class SharedKeys {
  private static final int ROWS_A_BUCKET = 1 << 20;
  private static final int MOST_BUCKETS = 900;
  private static final int MOST_EXAMPLES = 200;
  private static final int ENTRY_LONGS = 3;

  record Hashes(long key, long rest) {}

  record Pair(long firstLine, long secondLine) {}

  /** Rows that have the key of an earlier row. */
  static final class Pairs {
    final List<Pair> examples = new ArrayList<>();
    long count;

    Pair first() {
      return Collections.min(examples, Comparator.comparingLong(Pair::secondLine));
    }
  }

  final Pairs differing = new Pairs();
  final Pairs equal = new Pairs();

  private final FileRows rows;
  private final Function<Row, Optional<Hashes>> hashes;
  private final Progress progress;

  /** A row without hashes has no key. */
  SharedKeys(FileRows rows, Function<Row, Optional<Hashes>> hashes, Progress progress) {
    this.rows = rows;
    this.hashes = hashes;
    this.progress = progress;
  }

  void find(String activity) throws IOException {
    try (var scratch = new ScratchFolder("tallow-import")) {
      List<Path> buckets =
          LongStream.rangeClosed(0, Math.min(rows.count() / ROWS_A_BUCKET, MOST_BUCKETS))
              .mapToObj(index -> scratch.path().resolve(Long.toString(index)))
              .toList();
      spread(buckets, activity);
      for (Path bucket : buckets) {
        search(ByteBuffer.wrap(Files.readAllBytes(bucket)).asLongBuffer());
      }
    }
  }

  private void spread(List<Path> buckets, String activity) throws IOException {
    var done = new AtomicLong();
    var streams = new ArrayList<DataOutputStream>();
    try {
      for (Path bucket : buckets) {
        streams.add(
            new DataOutputStream(new FastBufferedOutputStream(Files.newOutputStream(bucket))));
      }
      rows.forEach(
          hashes,
          batch -> {
            for (var entry : batch) {
              if (entry.value().isEmpty()) {
                continue;
              }
              long key = entry.value().get().key();
              DataOutputStream bucket = streams.get(Math.floorMod(key, streams.size()));
              bucket.writeLong(key);
              bucket.writeLong(entry.value().get().rest());
              bucket.writeLong(entry.line());
            }
            progress.show(activity, done.addAndGet(batch.size()), rows.count());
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
      if (first >= 0) {
        Pairs pairs = entries.get(first + 1) == entries.get(entry + 1) ? equal : differing;
        if (++pairs.count <= MOST_EXAMPLES) {
          pairs.examples.add(new Pair(entries.get(first + 2), entries.get(entry + 2)));
        }
      }
    }
  }

  static long hash(long seed, List<@Nullable String> values) {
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
