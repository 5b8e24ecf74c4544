package io.tallow.engine.memtable;

import io.tallow.model.bytes.Bytes;
import java.util.Arrays;

/**
 * Append-only pages of {@link LooseRow}s and {@link Block}s. One thread writes, and others read
 * what lies at an address that has reached them.
 *
 * <p>Addresses only grow, so one address tells a snapshot's rows from later ones. Each row and each
 * block begins with the address of the one before it in its series' chain.
 */
final class Arena {
  static final int NONE = 0;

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
  private int lastAddress;
  private long heapBytes;

  Arena(PagePool pool) {
    this.pool = pool;
  }

  /** Returns the address of room with any contents, in what is then the last page. */
  int allocate(int bytes) {
    int size = (bytes + 3) & ~3;
    if (size > page.length - used) {
      addPage(size);
    }
    lastAddress = lastPage << OFFSET_BITS | used >> ALIGNMENT_BITS;
    used += size;
    return lastAddress;
  }

  byte[] lastPage() {
    return page;
  }

  int lastAddress() {
    return lastAddress;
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
}
