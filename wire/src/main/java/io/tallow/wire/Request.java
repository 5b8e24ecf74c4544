package io.tallow.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A message that is answered with an {@code R}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Request<R> permits Probe, CoordinatorRequest, StorageRequest, DiskRequest {}
