package io.tallow.model.scan;

import io.tallow.model.KeyRange;

/**
 * The part of a key range that a page did not reach. It names no region or node, so it stays valid
 * through a failover or a split.
 *
 * @param keys starts at the key of the first row not returned
 * @param tagSet that row's encoded tags, which order the series of one key
 * @param time that row's time
 */
public record Resume(KeyRange keys, byte[] tagSet, long time) {}
