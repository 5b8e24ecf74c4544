package io.tallow.model.scan;

import io.tallow.model.KeyRange;

/**
 * Keys and times that a page did not reach. It names no region or node, so it stays valid through a
 * failover or a split.
 *
 * @param keys starts at the key of the first row not returned
 * @param minTime included
 * @param maxTime included
 * @param tagSet that row's encoded tags, which order the series of one key
 * @param time that row's time
 */
public record Resume(KeyRange keys, long minTime, long maxTime, byte[] tagSet, long time) {
  /** Goes on over all times. */
  public Resume(KeyRange keys, byte[] tagSet, long time) {
    this(keys, Long.MIN_VALUE, Long.MAX_VALUE, tagSet, time);
  }

  /** Goes on from the same row, over other times and up to another key. */
  public Resume over(KeyRange otherKeys, long otherMinTime, long otherMaxTime) {
    return new Resume(otherKeys, otherMinTime, otherMaxTime, tagSet, time);
  }
}
