package io.tallow.engine.series;

import com.github.benmanes.caffeine.cache.Interner;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map that is searched in its encoded form, and so takes little more heap than disk. That form is
 * a count, and then for each entry a sized key and a value.
 */
final class PackedEntries {
  /** One statement can leave the same list in every region of a table. */
  private static final Interner<PackedEntries> SHARED = Interner.newWeakInterner();

  private final byte[] bytes;

  /** Where each entry starts, in the order of the keys. */
  private final int[] starts;

  private PackedEntries(byte[] bytes, int[] starts) {
    this.bytes = bytes;
    this.starts = starts;
    IntArrays.mergeSort(
        starts,
        (one, other) -> {
          var key = new ByteSource(bytes, other);
          int length = key.getCount();
          return compare(one, bytes, key.position(), length);
        });
  }

  static PackedEntries readFrom(ByteSource source, Consumer<ByteSource> skipValue) {
    int first = source.position();
    int[] starts = new int[source.getCount()];
    for (int i = 0; i < starts.length; i++) {
      starts[i] = source.position() - first;
      source.skip(source.getCount());
      skipValue.accept(source);
    }
    return SHARED.intern(
        new PackedEntries(Arrays.copyOfRange(source.array(), first, source.position()), starts));
  }

  void writeTo(ByteSink sink) {
    sink.put(bytes, 0, bytes.length);
  }

  boolean isEmpty() {
    return starts.length == 0;
  }

  int size() {
    return starts.length;
  }

  long heapBytes() {
    return bytes.length + (long) Integer.BYTES * starts.length;
  }

  /** Returns the start of a key's value, or null if the key is absent. */
  @Nullable ByteSource find(byte[] key, int offset, int length) {
    int low = 0;
    int high = starts.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compare(starts[middle], key, offset, length);
      if (order == 0) {
        return valueOf(starts[middle]);
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  Stream<byte[]> keys() {
    return Arrays.stream(starts)
        .mapToObj(start -> {
          var key = new ByteSource(bytes, start);
          int length = key.getCount();
          return Arrays.copyOfRange(bytes, key.position(), key.position() + length);
        });
  }

  Stream<ByteSource> values() {
    return Arrays.stream(starts).mapToObj(this::valueOf);
  }

  private ByteSource valueOf(int start) {
    var entry = new ByteSource(bytes, start);
    entry.skip(entry.getCount());
    return entry;
  }

  private int compare(int start, byte[] key, int offset, int length) {
    var own = new ByteSource(bytes, start);
    int ownLength = own.getCount();
    return Arrays.compare(
        bytes, own.position(), own.position() + ownLength, key, offset, offset + length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackedEntries entries
        && Arrays.equals(bytes, entries.bytes)
        && Arrays.equals(starts, entries.starts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
