package io.tallow.model.scan;

/** What a scan found. */
public record ScanResult() {}
