package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.model.version.VersionRange;

/** The versions that one life of a node speaks. */
public record Build(
    String node,
    long bootId,
    VersionRange versions,
    @Since(value = 3, hint = true) long heapBytes) {}
