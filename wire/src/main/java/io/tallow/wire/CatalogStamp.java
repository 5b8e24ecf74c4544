package io.tallow.wire;

/** How many changes a leader had committed, and in which of its lives it said so. */
public record CatalogStamp(long bootId, long index) {
  /** Shown by a leader to its peers, once a disk node has proved that their catalog is outdated. */
  public static final CatalogStamp BEYOND_ALL = new CatalogStamp(0, Long.MAX_VALUE);
}
