package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.model.version.VersionRange;

/**
 * The versions that one life of a node speaks.
 *
 * @param isUpgraded false if the node last answered as a release before 0.5.1, which speaks the
 *     same versions. It is also false if a leader of such a release made this record.
 */
public record Build(
    String node,
    long bootId,
    VersionRange versions,
    @Since(value = 3, hint = true) long heapBytes,
    @Since(value = 5, hint = true) boolean isUpgraded) {
  public Build upgraded(boolean is) {
    return new Build(node, bootId, versions, heapBytes, is);
  }
}
