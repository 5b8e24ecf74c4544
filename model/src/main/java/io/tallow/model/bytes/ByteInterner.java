package io.tallow.model.bytes;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Numbers distinct byte strings from 0, in order of first appearance, with no object for each.
 *
 * <p>Callers tend to repeat a string or to present strings in the same order again, as a collector
 * does with its devices. So the entry that followed last time is tried before any hashing, which
 * turns a large table's cache misses into sequential reads.
 */
public final class ByteInterner {
  private final long seed;
  private final ByteSink text = new ByteSink(64);
  private int[] starts = new int[5];
  private int[] followers = new int[4];
  private long[] slots = new long[8];

  private int size;
  private int latest;

  /** The strings numbered so far. Later additions do not disturb it, so it may cross threads. */
  public record Strings(byte[] text, int[] starts, int size) {
    public int offset(int number) {
      return starts[number];
    }

    public int length(int number) {
      return starts[number + 1] - starts[number];
    }

    public int compare(int one, int other) {
      return Arrays.compare(
          text, starts[one], starts[one + 1], text, starts[other], starts[other + 1]);
    }
  }

  /** Takes a seed for the hash, which never shows in the numbering. */
  public ByteInterner(long seed) {
    this.seed = seed;
  }

  public int size() {
    return size;
  }

  public Strings strings() {
    return new Strings(text.array(), starts, size);
  }

  public long heapBytes() {
    return text.array().length + 8L * followers.length + 8L * slots.length;
  }

  /** Returns the string's number, which is the former {@link #size()} if it is new. */
  public int intern(byte[] bytes, int offset, int length) {
    return intern(bytes, offset, length, _ -> true);
  }

  /** The same, but gives -1 if {@code mayAllocate} refuses the bytes that a new string needs. */
  public int intern(byte[] bytes, int offset, int length, LongPredicate mayAllocate) {
    int number = followers[latest];
    if (size == 0 || !holds(number, bytes, offset, length)) {
      number = lookUp(bytes, offset, length, mayAllocate);
      if (number < 0) {
        return number;
      }
      followers[latest] = number;
    }
    latest = number;
    return number;
  }

  private boolean holds(int number, byte[] bytes, int offset, int length) {
    return Arrays.equals(
        text.array(), starts[number], starts[number + 1], bytes, offset, offset + length);
  }

  private int lookUp(byte[] bytes, int offset, int length, LongPredicate mayAllocate) {
    int hash = hash(bytes, offset, length);
    int mask = slots.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      if (slot == 0) {
        long needed = bytesToAdd(length);
        if (needed > 0 && !mayAllocate.test(needed)) {
          return -1;
        }
        slots[index] = (long) hash << 32 | (size + 1);
        return add(bytes, offset, length);
      }
      if ((int) (slot >>> 32) == hash && holds((int) slot - 1, bytes, offset, length)) {
        return (int) slot - 1;
      }
    }
  }

  /** The arrays double, and the slots do so together with the numbers. */
  private long bytesToAdd(int length) {
    int room = text.array().length;
    return (length > room - text.size() ? Math.max(2L * room, (long) room + length) : 0)
        + (size == followers.length ? 2 * (8L * followers.length + 8L * slots.length) : 0);
  }

  private int add(byte[] bytes, int offset, int length) {
    if (size == followers.length) {
      followers = Arrays.copyOf(followers, size * 2);
      starts = Arrays.copyOf(starts, size * 2 + 1);
    }
    text.put(bytes, offset, length);
    starts[++size] = text.size();
    slots = HashSlots.withRoomFor(size, slots);
    return size - 1;
  }

  private int hash(byte[] bytes, int offset, int length) {
    long hash = seed + length;
    int end = offset + length;
    int position = offset;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = HashSlots.mix(hash ^ Bytes.getLong(bytes, position));
    }
    long rest = 0;
    for (; position < end; position++) {
      rest = rest << 8 | (bytes[position] & 0xFF);
    }
    return (int) HashSlots.mix(HashSlots.mix(hash ^ rest));
  }
}
