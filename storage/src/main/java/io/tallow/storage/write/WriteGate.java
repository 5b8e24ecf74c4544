package io.tallow.storage.write;

import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.StorageRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Whether a lease refuses all writes, and then queries, because its cluster hands over to another
 * site (S30).
 */
public final class WriteGate {
  private final Regions regions;
  private long index;
  private boolean refuses;
  private boolean refusesQueries;

  public WriteGate(CoordinatorRequest.Lease lease, Regions regions) {
    this.regions = regions;
    index = lease.index();
    refuses = lease.refusesWrites();
    refusesQueries = lease.refusesQueries();
  }

  boolean refuses() {
    return refuses;
  }

  public boolean refusesQueries() {
    return refusesQueries;
  }

  /** Completes once the writes that are in the log have left it. */
  public CompletableFuture<?> follow(StorageRequest.GateWrites orders) {
    if (orders.index() > index) {
      index = orders.index();
      refuses = orders.refuses();
      refusesQueries = orders.refusesQueries();
    }
    return CompletableFuture.allOf(
        regions.all().stream().map(Region::writesApplied).toArray(CompletableFuture<?>[]::new));
  }
}
