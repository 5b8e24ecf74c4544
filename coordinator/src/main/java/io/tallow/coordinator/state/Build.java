package io.tallow.coordinator.state;

import io.tallow.model.version.VersionRange;

/** The versions that one life of a node speaks. */
public record Build(String node, long bootId, VersionRange versions) {}
