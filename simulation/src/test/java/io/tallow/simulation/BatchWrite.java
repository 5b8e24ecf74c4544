package io.tallow.simulation;

import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.routing.WriteDelivery;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import java.util.List;
import java.util.Optional;

/** Stores ready-made batches. It gives the regions that took them, or nothing if any refused. */
final class BatchWrite extends WriteDelivery<Optional<List<Target>>> {
  BatchWrite(Router router, String tenant, List<RegionBatch> batches) {
    super(
        router,
        Job.unmetered(router.loop(), tenant),
        Deadline.after(router.loop(), Router.PATIENCE));
    deliver(batches);
  }

  @Override
  protected void delivered() {
    succeed(Optional.of(stored));
  }

  @Override
  protected void refused(List<RegionBatch> batches) {
    succeed(Optional.empty());
  }
}
