package io.tallow.gateway.postgres;

/**
 * Charges for what a connection keeps between messages. Each addition is charged before it is made,
 * and what has been dropped is given back now and then.
 */
final class KeptMemory {
  private static final int TREE_BYTES_PER_BYTE = 12;
  private static final int ARGUMENT_BYTES_PER_BYTE = 4;
  private static final int BYTES_PER_COLUMN = 48;

  /** A statement or a portal, and its place in the registry. */
  private static final int BYTES_PER_ENTRY = 256;

  /** A tenant whose memory is full can still list and cancel its queries. */
  private static final int FREE_BYTES = 8 << 10;

  private static final int MOST_UNSETTLED_BYTES = 1 << 20;

  /** Counting looks at every entry, so each past these few waits for some bytes to be added. */
  private static final int FEW_ENTRIES = 64;

  private static final int UNSETTLED_BYTES_PER_ENTRY = 64;

  private final Seniority.Account memory;
  private long counted;
  private long settled;

  KeptMemory(Seniority.Account memory) {
    this.memory = memory;
  }

  static long ofTree(long length) {
    return TREE_BYTES_PER_BYTE * length;
  }

  static long ofStatement(long length) {
    return BYTES_PER_ENTRY + ofTree(length);
  }

  static long ofPortal(long length) {
    return BYTES_PER_ENTRY + ARGUMENT_BYTES_PER_BYTE * length;
  }

  static long ofColumns(long count) {
    return BYTES_PER_COLUMN * count;
  }

  void add(long bytes) {
    memory.charge(due(counted + bytes) - due(counted));
    counted += bytes;
  }

  /** Gives back an addition at once. */
  void drop(long bytes) {
    memory.release(due(counted) - due(counted - bytes));
    counted -= bytes;
    settled = Math.min(settled, counted);
  }

  static long due(long bytes) {
    return Math.max(0, bytes - FREE_BYTES);
  }

  /** {@code pausing} says that the client may send nothing for a long time. */
  boolean isWorthCounting(int entries, boolean pausing) {
    long unsettled = counted - settled;
    return unsettled > MOST_UNSETTLED_BYTES
        || (pausing && unsettled >= (long) UNSETTLED_BYTES_PER_ENTRY * (entries - FEW_ENTRIES));
  }

  /** Takes the bytes that are still kept. */
  void settle(long kept) {
    if (kept < counted) {
      memory.release(due(counted) - due(kept));
      counted = kept;
    }
    settled = counted;
  }
}
