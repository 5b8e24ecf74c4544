package io.tallow.model.bytes;

/**
 * The open-addressed slots of tables that number things. A slot holds a hash in its high half and a
 * number plus one in its low half, or is zero.
 */
public final class HashSlots {
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private HashSlots() {}

  /** Spreads every bit of a value over the result. */
  public static long mix(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }

  public static void insert(long[] slots, long slot) {
    int mask = slots.length - 1;
    int index = (int) (slot >>> 32) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
  }

  /**
   * Returns these slots, or larger ones with the same contents, that this count at most half fills.
   */
  public static long[] withRoomFor(int count, long[] slots) {
    if (count * 2L <= slots.length) {
      return slots;
    }
    long[] grown = new long[Integer.highestOneBit(count * 4 - 1)];
    for (long slot : slots) {
      if (slot != 0) {
        insert(grown, slot);
      }
    }
    return grown;
  }
}
