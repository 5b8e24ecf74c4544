package io.tallow.gateway.routing;

import io.tallow.wire.StorageRequest.Target;
import java.util.List;

/**
 * How a write ended. None of its batches can still be stored later.
 *
 * @param stored the regions that made their batch durable, each with the epoch that did so
 * @param refused the batches that are not stored, since their table had changed or their region had
 *     gone (S5)
 */
public record Delivered(List<Target> stored, List<RegionBatch> refused) {
  public boolean stale() {
    return !refused.isEmpty();
  }
}
