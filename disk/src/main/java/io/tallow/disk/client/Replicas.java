package io.tallow.disk.client;

import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import java.util.List;

/** Views of a list of disk nodes. */
public final class Replicas {
  private Replicas() {}

  public static List<Address> addresses(List<NodeIdentity> disks) {
    return disks.stream().map(NodeIdentity::address).toList();
  }

  public static boolean includes(List<NodeIdentity> disks, String name) {
    return disks.stream().anyMatch(disk -> disk.name().equals(name));
  }

  public static List<NodeIdentity> without(List<NodeIdentity> disks, String name) {
    return disks.stream().filter(disk -> !disk.name().equals(name)).toList();
  }

  public static boolean coversHost(List<NodeIdentity> disks, String host) {
    return disks.stream().anyMatch(disk -> disk.host().equals(host));
  }
}
