package io.tallow.gateway.routing;

import io.tallow.wire.StorageRequest.Target;
import java.util.List;

/**
 * How a write ended. None of its batches can still be stored later.
 *
 * @param stored the regions that made their batch durable, each with the epoch that did so
 * @param refused the batches whose table had changed, or whose region had gone (S5)
 */
public record Delivered(List<Target> stored, List<Refused> refused) {
  /** {@code inDoubt} says that an earlier try got no answer, and may have stored the batch. */
  public record Refused(RegionBatch batch, boolean inDoubt) {}

  public boolean stale() {
    return !refused.isEmpty();
  }
}
