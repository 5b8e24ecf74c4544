package io.tallow.disk;

/** One write to one region. */
public record LogRecord(long regionId, long epoch, byte[] payload) {}
