package io.tallow.model.scan;

/** What to read from a table's regions. */
public record ScanPlan() {}
