package io.tallow.model;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * How far one region has got with one {@link Rollup}.
 *
 * @param staleRows about how many of its stored rows are in buckets that are due to be stored
 * @param failingBucket the start of the first bucket that cannot be computed, if there is one
 */
@Since(5)
public record RollupProgress(
    int rollupId,
    long rows,
    long staleRows,
    long bytes,
    @Nullable Long failingBucket,
    @Nullable String error) {}
