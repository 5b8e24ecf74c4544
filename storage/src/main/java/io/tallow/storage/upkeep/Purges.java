package io.tallow.storage.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ObjectName;
import io.tallow.model.Reliance;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Deletes rows that expired under a table's earlier TTL, so that their times can be used again. */
public record Purges(Regions regions, Housekeeper housekeeper) {
  public CompletableFuture<Outcome> purge(StorageRequest.Purge request) {
    CompletableFuture<Outcome> all = completedFuture(Outcome.DONE);
    for (StorageRequest.Target target : request.targets()) {
      all =
          all.thenCompose(
              outcome -> outcome == Outcome.DONE ? purge(target) : completedFuture(outcome));
    }
    return all;
  }

  private CompletableFuture<Outcome> purge(StorageRequest.Target target) {
    Region region = regions.serving(target);
    if (region == null || region.schema().version() < target.version()) {
      return completedFuture(Outcome.NOT_SERVING);
    }
    return housekeeper
        .rewriterOf(region)
        .flushUnlessHeld()
        .thenCompose(flushed -> goOn(target, flushed));
  }

  private CompletableFuture<Outcome> goOn(StorageRequest.Target target, boolean madeProgress) {
    Region region = regions.serving(target);
    if (region == null) {
      return completedFuture(Outcome.NOT_SERVING);
    }
    if (!region.schema().holds(target.version(), Reliance.WRITE, null)) {
      return completedFuture(Outcome.STALE_SCHEMA);
    }
    if (!madeProgress) {
      return completedFuture(Outcome.BUSY);
    }
    if (region.store().oldestUnmaskedTime() >= region.schema().expiredBefore()) {
      region.store().forgetSummaries();
      return completedFuture(Outcome.DONE);
    }
    // What is left is owed to a backup.
    if (region.store().oldestUnmaskedTime()
        >= housekeeper.rewriterOf(region).keptSchema().expiredBefore()) {
      return completedFuture(Outcome.BUSY);
    }
    ObjectName before = region.folder().manifest();
    return housekeeper
        .rewriterOf(region)
        .compactUnlessHeld()
        .thenCompose(_ -> goOn(target, !Objects.equals(before, region.folder().manifest())));
  }
}
