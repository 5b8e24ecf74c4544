package io.tallow.wire;

/** How many changes a lone coordinator had committed, and in which of its lives it said so. */
public record CatalogStamp(long bootId, long index) {}
