package io.tallow.coordinator.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Values by id, in pages of neighbouring ids. A table's regions are mostly numbered in a row, so
 * looking all of them up misses the cache once for each page, and not three times for each region.
 */
public final class IdTable<V> {
  private static final int PAGE_BITS = 4;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private final Map<Long, @Nullable Object[]> pages = new HashMap<>();

  @SuppressWarnings("unchecked") // Only put fills the pages.
  public @Nullable V get(long id) {
    @Nullable Object[] page = pages.get(id >> PAGE_BITS);
    return page == null ? null : (V) page[placeOf(id)];
  }

  public void put(long id, V value) {
    pages.computeIfAbsent(id >> PAGE_BITS, _ -> new @Nullable Object[PAGE_SIZE])[placeOf(id)] =
        value;
  }

  public void remove(long id) {
    @Nullable Object[] page = pages.get(id >> PAGE_BITS);
    if (page != null) {
      page[placeOf(id)] = null;
      if (Arrays.stream(page).allMatch(Objects::isNull)) {
        pages.remove(id >> PAGE_BITS);
      }
    }
  }

  private static int placeOf(long id) {
    return (int) (id & (PAGE_SIZE - 1));
  }
}
