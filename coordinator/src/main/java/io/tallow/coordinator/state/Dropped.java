package io.tallow.coordinator.state;

/**
 * What makes a hidden table the keeper of another's regions, for UNDROP.
 *
 * @param truncatedFrom the table that was truncated, or 0 if it was dropped
 * @param parked whether its regions are flushed and have no owners, so that they cost only disk
 */
public record Dropped(long atNanos, long truncatedFrom, boolean parked) {}
