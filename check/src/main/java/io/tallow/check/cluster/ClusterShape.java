package io.tallow.check.cluster;

import java.util.ArrayList;
import java.util.List;

/** How many nodes of each role a cluster has, and over how many hosts and racks they are spread. */
public record ClusterShape(
    int coordinators, int disks, int storage, int gateways, int hosts, int racks) {
  /** The least that survives the loss of any one node. */
  public static final ClusterShape SMALL = new ClusterShape(3, 3, 3, 2, 3);

  public ClusterShape(int coordinators, int disks, int storage, int gateways, int hosts) {
    this(coordinators, disks, storage, gateways, hosts, 0);
  }

  public int nodes() {
    return coordinators + disks + storage + gateways;
  }

  /** As {@code tallow cluster up} decides. */
  public boolean hasArbiter() {
    return coordinators == 3 && hosts >= 4 && racks != 3;
  }

  List<String> arguments() {
    var arguments =
        new ArrayList<>(
            List.of(
                "--coordinators=" + coordinators,
                "--disk=" + disks,
                "--storage=" + storage,
                "--gateways=" + gateways,
                "--hosts=" + hosts));
    if (racks > 0) {
      arguments.add("--racks=" + racks);
    }
    return arguments;
  }
}
