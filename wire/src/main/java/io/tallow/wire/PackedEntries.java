package io.tallow.wire;

import io.tallow.model.version.Since;

/** The tables and routes of a large {@link CatalogDelta}, compressed. */
@Since(PackedEntries.SINCE)
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
public record PackedEntries(byte[] deflated) {
  public static final int SINCE = 5;
}
