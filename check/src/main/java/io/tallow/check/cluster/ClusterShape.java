package io.tallow.check.cluster;

import java.util.List;

/** How many nodes of each role a cluster has, and over how many hosts they are spread. */
public record ClusterShape(int coordinators, int disks, int storage, int gateways, int hosts) {
  /** The least that survives the loss of any one node. */
  public static final ClusterShape SMALL = new ClusterShape(3, 3, 3, 2, 3);

  public int nodes() {
    return coordinators + disks + storage + gateways;
  }

  List<String> arguments() {
    return List.of(
        "--coordinators=" + coordinators,
        "--disk=" + disks,
        "--storage=" + storage,
        "--gateways=" + gateways,
        "--hosts=" + hosts);
  }
}
