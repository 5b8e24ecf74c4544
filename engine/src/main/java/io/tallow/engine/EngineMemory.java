package io.tallow.engine;

/**
 * The bytes that an engine may use for each purpose.
 *
 * @param rows for memtables. The caller keeps within it, and any excess displaces the caches.
 * @param keptSeries for the series that memtables take over from their predecessors
 * @param sparePages for the pages of flushed memtables, which later ones fill again
 * @param rewrites for flushes and compactions
 */
public record EngineMemory(
    long rows,
    long keptSeries,
    long sparePages,
    long pages,
    long summaries,
    long lastValues,
    long scans,
    long rewrites) {}
