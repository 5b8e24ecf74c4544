package io.tallow.coordinator.state;

/** The entries of a lease's log among which a region has unflushed records of one epoch. */
public record Span(long lease, long epoch, long firstEntry, long endEntry) {}
