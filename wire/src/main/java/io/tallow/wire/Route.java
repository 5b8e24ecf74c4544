package io.tallow.wire;

import io.tallow.model.KeyRange;
import org.jspecify.annotations.Nullable;

/** Where a region is served. {@code owner} is null while it has none. */
public record Route(
    long regionId, long tableId, KeyRange range, long epoch, @Nullable NodeIdentity owner) {}
