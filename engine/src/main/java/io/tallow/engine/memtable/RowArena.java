package io.tallow.engine.memtable;

import io.tallow.model.bytes.Bytes;
import java.util.Arrays;

/**
 * Append-only pages of rows. One thread writes, and others read rows whose address reached them.
 *
 * <p>A row is the address of its series' previous row, its shape, its time and its cells. Addresses
 * grow with each row, so one address tells a snapshot's rows from later ones.
 */
final class RowArena {
  static final int NONE = 0;
  static final int CELLS = 16;

  private static final int SHAPE = 4;
  private static final int TIME = 8;
  private static final int ALIGNMENT_BITS = 2;
  private static final int OFFSET_BITS = 14;
  private static final int PAGE_BYTES = 1 << (OFFSET_BITS + ALIGNMENT_BITS);
  private static final int MOST_PAGES = 1 << (31 - OFFSET_BITS);
  private static final int FIRST_PAGE_BYTES = 1024;

  private final PagePool pool;

  /** Page 0 stays unused, so that no row has the address NONE. */
  @SuppressWarnings("AvoidVolatileArray") // Elements are published by the release of an address.
  private volatile byte[][] pages = new byte[4][];

  private int lastPage;
  private byte[] page = {};
  private int used;
  private long heapBytes;

  RowArena(PagePool pool) {
    this.pool = pool;
  }

  /**
   * Stores a row and returns its address.
   *
   * @param isLatest whether its time is after that of every earlier row of its series
   */
  int append(
      int previous, int shape, boolean isLatest, long time, byte[] cells, int from, int length) {
    int size = (CELLS + length + 3) & ~3;
    if (size > page.length - used) {
      addPage(size);
    }
    byte[] target = page;
    int offset = used;
    Bytes.putInt(target, offset, previous);
    Bytes.putInt(target, offset + SHAPE, shape << 1 | (isLatest ? 1 : 0));
    Bytes.putLong(target, offset + TIME, time);
    System.arraycopy(cells, from, target, offset + CELLS, length);
    used = offset + size;
    return lastPage << OFFSET_BITS | offset >> ALIGNMENT_BITS;
  }

  private void addPage(int rowBytes) {
    if (lastPage + 1 == MOST_PAGES) {
      throw new IllegalStateException("a memtable has run out of addresses");
    }
    int usual = Math.clamp(Math.max(heapBytes / 2, rowBytes * 4L), FIRST_PAGE_BYTES, PAGE_BYTES);
    page = rowBytes > PAGE_BYTES ? new byte[rowBytes] : pool.take(Integer.highestOneBit(usual));
    used = 0;
    heapBytes += page.length;
    byte[][] all = ++lastPage < pages.length ? pages : Arrays.copyOf(pages, lastPage * 2);
    all[lastPage] = page;
    pages = all;
  }

  /** Hands the pages on. No row may be read or added afterwards. */
  void recycle() {
    byte[][] all = pages;
    for (int number = 1; number <= lastPage; number++) {
      if (all[number].length <= PAGE_BYTES) {
        pool.give(all[number]);
      }
    }
    // Most readers that came too late would then fail, instead of seeing another region's rows.
    Arrays.fill(all, null);
  }

  /** Returns about the size of the rows alone. */
  long rowBytes() {
    return heapBytes - (page.length - used);
  }

  long heapBytes() {
    return heapBytes;
  }

  byte[][] pages() {
    return pages;
  }

  static byte[] page(byte[][] pages, int address) {
    return pages[address >>> OFFSET_BITS];
  }

  static int offset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) << ALIGNMENT_BITS;
  }

  static int previous(byte[] page, int offset) {
    return Bytes.getInt(page, offset);
  }

  static int shape(byte[] page, int offset) {
    return Bytes.getInt(page, offset + SHAPE) >>> 1;
  }

  static boolean isLatest(byte[] page, int offset) {
    return (page[offset + SHAPE] & 1) != 0;
  }

  static long time(byte[] page, int offset) {
    return Bytes.getLong(page, offset + TIME);
  }
}
