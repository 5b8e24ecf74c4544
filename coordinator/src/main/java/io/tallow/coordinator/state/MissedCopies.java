package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Records when each disk node last missed something that it should hold (S14). A disk node cannot
 * know that by itself, so it counts as caught up only once it has checked its copies since.
 */
public final class MissedCopies {
  /** {@code index} is that of the change that recorded the miss. */
  @Since(5)
  public record Miss(String disk, long index) {}

  private final Map<String, Miss> latest = new TreeMap<>();

  MissedCopies(@Nullable List<Miss> image) {
    if (image != null) {
      image.forEach(miss -> latest.put(miss.disk(), miss));
    }
  }

  @Nullable List<Miss> image() {
    return latest.isEmpty() ? null : List.copyOf(latest.values());
  }

  /** Returns the index of a disk node's latest miss, or 0. */
  public long latestOf(String disk) {
    Miss miss = latest.get(disk);
    return miss == null ? 0 : miss.index();
  }

  void note(String disk, long index) {
    latest.put(disk, new Miss(disk, index));
  }

  void forget(String disk) {
    latest.remove(disk);
  }
}
