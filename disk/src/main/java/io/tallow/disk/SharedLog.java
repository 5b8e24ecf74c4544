package io.tallow.disk;

import io.tallow.wire.LogSpan;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The storage nodes' logs. Call it on the loop; its futures complete there. */
public interface SharedLog {
  /** Starts a new lease's log, and opens its first segment at once. */
  LogWriter openWriter(long lease);

  /**
   * Returns the first payloads that a region logged in the span, in order and each once, up to the
   * entry that passes so many bytes. Fails within a few seconds if no replica can vouch for some
   * part; the caller then tries a fresh span.
   */
  CompletableFuture<Page> read(long regionId, LogSpan span, int bytes);

  /** Some payloads, the entry of each, and the span that follows them, or null at the end. */
  record Page(List<byte[]> payloads, long[] entries, @Nullable LogSpan rest) {}

  /**
   * Returns the records of all regions, from {@code firstEntry} up to some later entry that is not
   * past {@code endEntry}. It fails for entries that were trimmed, and skips withdrawn ones.
   */
  CompletableFuture<Entries> readAll(List<Segment> segments, long firstEntry, long endEntry);

  /** Some records, the entry of each, and the entry that follows them. */
  record Entries(List<LogRecord> records, long[] entries, long endEntry) {}
}
