package io.tallow.gateway.routing;

/** Rows for one region, encoded against this version of its table (S5). */
public record RegionBatch(long regionId, long tableId, long version, byte[] rows) {}
