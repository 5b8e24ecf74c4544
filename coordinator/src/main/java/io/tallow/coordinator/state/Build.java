package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.model.version.VersionRange;

/**
 * The versions that one life of a node speaks.
 *
 * @param isUpgraded only 0.5.1 reads it, to tell itself from 0.5.0. New records say true.
 */
public record Build(
    String node,
    long bootId,
    VersionRange versions,
    @Since(value = 3, hint = true) long heapBytes,
    @Since(value = 5, hint = true) boolean isUpgraded) {}
