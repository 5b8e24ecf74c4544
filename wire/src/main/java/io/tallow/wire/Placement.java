package io.tallow.wire;

import java.util.List;

/** The disk nodes that hold a region's objects (S14). Their boot ids do not matter here. */
public record Placement(long version, List<NodeIdentity> disks) {}
