package io.tallow.coordinator.procedures;

/**
 * How far the cluster's history reaches, as its archivist has told the leader.
 *
 * @param publishedMillis the moment of the latest round that has its marker, or 0
 * @param checkedStamp that of the latest round whose files have all been found sound, or 0
 */
public record ArchiveReach(long publishedMillis, long checkedStamp) {}
