package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.wire.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Numbers the states of one kind of each disk node's duties, so that the node can say which it has.
 * Each term counts on from a random number, so no edition of one leader is taken for another's.
 */
final class Editions {
  private record Edition(long number, Object content) {}

  private final ClusterState state;
  private final Map<String, Edition> byDisk = new HashMap<>();
  private long latest;

  Editions(ClusterState state, RandomGenerator random) {
    this.state = state;
    latest = random.nextLong(Long.MAX_VALUE / 2);
  }

  /** The number stays for as long as the content, which must be immutable, is equal. */
  long of(String disk, Object content) {
    Edition edition = byDisk.get(disk);
    if (edition == null || !edition.content.equals(content)) {
      if (byDisk.size() > 2 * state.nodes(Role.DISK).size()) {
        byDisk.keySet().removeIf(name -> state.findNode(name) == null);
      }
      edition = new Edition(++latest, content);
      byDisk.put(disk, edition);
    }
    return edition.number;
  }
}
