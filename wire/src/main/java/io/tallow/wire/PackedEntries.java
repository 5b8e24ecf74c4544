package io.tallow.wire;

import io.tallow.model.version.Since;

/** The tables and routes of a large {@link CatalogDelta}, compressed. */
@Since(5)
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
public record PackedEntries(byte[] deflated) {}
