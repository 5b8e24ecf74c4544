package io.tallow.storage.write;

import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.StorageRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Whether a lease refuses all writes, and then queries, because its cluster hands over to another
 * site (S30).
 */
public final class WriteGate {
  private final Regions regions;
  private long index;
  private boolean refuses;
  private boolean refusesQueries;
  private long latestRefused = Long.MIN_VALUE;

  public WriteGate(CoordinatorRequest.Lease lease, Regions regions) {
    this.regions = regions;
    index = lease.index();
    refuses = lease.refusesWrites();
    refusesQueries = lease.refusesQueries();
  }

  boolean refuses() {
    return refuses;
  }

  /** A refusal is the client's answer, so no copy of that try may pass once the gate opens (S9). */
  void noteRefusal(@Nullable Long notAfter) {
    if (notAfter != null) {
      latestRefused = Math.max(latestRefused, notAfter);
    }
  }

  /** A new try that this stops comes again with a later deadline. */
  boolean mayHaveRefused(@Nullable Long notAfter) {
    return notAfter != null && notAfter <= latestRefused;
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
