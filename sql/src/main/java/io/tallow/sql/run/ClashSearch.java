package io.tallow.sql.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.SpillFile;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a <em>clash</em> among any number of entries: two with one hash and different values.
 *
 * <p>Entries are sorted and compared in batches. A full batch goes to a temporary file, in parts by
 * some bits of its hashes. At the end, a search of its own compares each part across all batches.
 * Memory is thus bounded, and each entry takes 24 bytes of disk.
 */
public final class ClashSearch {
  private static final int BATCH = 100_000;
  private static final int ENTRY_BYTES = 3 * Long.BYTES;
  private static final int PART_BITS = 6;
  private static final int PARTS = 1 << PART_BITS;

  /** A batch in the file, with the offsets at which its parts start and the last one ends. */
  private record Spilled(long position, int[] offsets) {}

  private final Backend backend;
  private final Supplier<TallowException> refusal;
  private final int depth;
  private final List<Spilled> spilled = new ArrayList<>();

  /** The two halves of each hash, and its value. */
  private final long[][] entries = new long[3][0];

  private int size;
  private @Nullable SpillFile file;

  public ClashSearch(Backend backend, Supplier<TallowException> refusal) {
    this(backend, refusal, 0);
  }

  private ClashSearch(Backend backend, Supplier<TallowException> refusal, int depth) {
    this.backend = backend;
    this.refusal = refusal;
    this.depth = depth;
  }

  /** Takes two hashes of a row's key, so that no two keys are likely to share both. */
  public void add(KeyHash key, Page page, int row, long value) {
    add(key.of(page, row, 1), key.of(page, row, 0x5DEECE66D1234567L), value);
  }

  /** The memory that it holds. */
  public long bytes() {
    return (long) ENTRY_BYTES * entries[0].length;
  }

  private void add(long high, long low, long value) {
    if (size == entries[0].length) {
      Arrays.setAll(entries, i -> LongArrays.grow(entries[i], size + 1));
    }
    entries[0][size] = high;
    entries[1][size] = low;
    entries[2][size++] = value;
  }

  /** Completes when more can be added. */
  public CompletableFuture<?> makeRoom() {
    return size < BATCH ? completedFuture(this) : spill();
  }

  /** Fails if any two entries clash. */
  public CompletableFuture<?> finish() {
    if (file == null) {
      return size < 2
          ? completedFuture(this)
          : backend.compute(() -> takeBatch(new int[PARTS + 1]));
    }
    CompletableFuture<?> done = spill();
    for (int next = 0; next < PARTS; next++) {
      int part = next;
      done = done.thenCompose(_ -> search(part));
    }
    return done.whenComplete((_, _) -> close());
  }

  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private CompletableFuture<?> search(int part) {
    var within = new ClashSearch(backend, refusal, depth + 1);
    CompletableFuture<?> done = completedFuture(this);
    for (Spilled batch : spilled) {
      int start = batch.offsets()[part];
      int length = batch.offsets()[part + 1] - start;
      if (length > 0) {
        done =
            done.thenCompose(_ -> requireNonNull(file).read(batch.position() + start, length))
                .thenCompose(within::addAll);
      }
    }
    return done.thenCompose(_ -> within.finish());
  }

  private CompletableFuture<?> addAll(ByteBuffer bytes) {
    bytes.order(ByteOrder.BIG_ENDIAN);
    while (bytes.hasRemaining()) {
      add(bytes.getLong(), bytes.getLong(), bytes.getLong());
    }
    return makeRoom();
  }

  private CompletableFuture<?> spill() {
    int[] offsets = new int[PARTS + 1];
    return backend
        .compute(() -> takeBatch(offsets))
        .thenCompose(bytes -> {
          file = file == null ? backend.newSpillFile() : file;
          return file.append(bytes);
        })
        .thenAccept(position -> spilled.add(new Spilled(position, offsets)));
  }

  /** Compares the entries in memory, and gives the distinct ones, part by part. */
  private ByteBuffer takeBatch(int[] offsets) {
    LongArrays.radixSort(entries, 0, size);
    for (int i = 0; i < size; i++) {
      offsets[partOf(i) + 1] += isRepeat(i) ? 0 : ENTRY_BYTES;
    }
    for (int part = 0; part < PARTS; part++) {
      offsets[part + 1] += offsets[part];
    }
    ByteBuffer bytes = ByteBuffer.allocate(offsets[PARTS]);
    int[] next = offsets.clone();
    for (int i = 0; i < size; i++) {
      if (!isRepeat(i)) {
        bytes.position(next[partOf(i)]);
        next[partOf(i)] += ENTRY_BYTES;
        bytes.putLong(entries[0][i]).putLong(entries[1][i]).putLong(entries[2][i]);
      }
    }
    size = 0;
    return bytes.rewind();
  }

  private boolean isRepeat(int i) {
    boolean sharesHash =
        i > 0 && entries[0][i] == entries[0][i - 1] && entries[1][i] == entries[1][i - 1];
    if (sharesHash && entries[2][i] != entries[2][i - 1]) {
      throw refusal.get();
    }
    return sharesHash;
  }

  private int partOf(int i) {
    return (int) (entries[0][i] >>> (depth * PART_BITS)) & (PARTS - 1);
  }
}
