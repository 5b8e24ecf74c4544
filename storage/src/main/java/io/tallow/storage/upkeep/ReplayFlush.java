package io.tallow.storage.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.engine.RegionStore.StoredTotals;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.storage.region.PartFlushes;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.RegionExpiry;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.StorageRequest.RegionState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a region open whose tail was left by a node with more memory. The replay's rows go into
 * objects a part at a time, all to the disks that the region had at first. One commit then replaces
 * the whole tail, before the region serves, so that for S14 it is a flush like any other.
 */
final class ReplayFlush implements PartFlushes {
  private final Services services;
  private final long lease;
  private final Regions regions;
  private final RewritePace pace;
  private final Region region;
  private final RegionExpiry expiry;

  /** The manifest that the replay started from. */
  private final @Nullable ObjectName previous;

  /** What that manifest needs. The store lists other objects once it has flushed a part. */
  private @Nullable List<ObjectName> committedObjects;

  private boolean isPermitted;
  private boolean hasBegun;
  private long placementVersion;

  ReplayFlush(Services services, long lease, Regions regions, RewritePace pace, Region region) {
    this.services = services;
    this.lease = lease;
    this.regions = regions;
    this.pace = pace;
    this.region = region;
    expiry = new RegionExpiry(region, services.clock());
    previous = region.spec().manifest();
  }

  @Override
  public boolean hasBegun() {
    return hasBegun;
  }

  @Override
  public CompletableFuture<?> flushPart(RegionStore store) {
    return (hasBegun ? completedFuture(true) : begin(store))
        .thenCompose(_ -> {
          RegionStore.Rewrite part = flush(store);
          return write(part).thenRun(part::install);
        });
  }

  private CompletableFuture<?> begin(RegionStore store) {
    committedObjects = store.retainedObjects();
    // Those of an earlier owner that failed in the same way.
    deleteUncommitted();
    return askLeader()
        .thenRun(() -> {
          hasBegun = true;
          placementVersion = region.folder().beginRewrite(false);
        });
  }

  /** The leader counts the owners that are lost in a flush. */
  @Override
  public CompletableFuture<?> askLeader() {

    return isPermitted
        ? completedFuture(true)
        : services
            .coordinator()
            .call(beginning(), ManifestCommit.CALL_LIMIT)
            .thenAccept(permit -> {
              require(permit.granted(), "its flushes are held back");
              isPermitted = true;
            });
  }

  @Override
  public boolean isNeeded() {
    return committedObjects != null;
  }

  @Override
  public void giveUp() {
    deleteUncommitted();
    if (isPermitted && region.state() != RegionState.CLOSED) {
      // The leader would otherwise count this node's next restart against the flush.
      var _ = services.coordinator().call(beginning().takenBack(), ManifestCommit.CALL_LIMIT);
    }
  }

  private BeginRewrite beginning() {
    return new BeginRewrite(lease, region.spec().regionId(), true, false);
  }

  private void deleteUncommitted() {
    if (committedObjects != null && region.state() == RegionState.OPENING) {
      region.folder().failed();
      region.folder().collectGarbage(committedObjects);
    }
  }

  @Override
  public CompletableFuture<ObjectName> commit(RegionStore store) {
    long logEnd = regions.logEnd().entry();
    RegionStore.Rewrite last = flush(store);
    region.recentBatches().handTo(last, services.loop().nanoTime());
    FlushMarks.putIn(last, store, expiry, logEnd, services);
    return write(last)
        .thenCompose(manifest ->
            ManifestCommit.run(
                    services,
                    region,
                    new CommitManifest(
                        lease,
                        region.spec().regionId(),
                        region.spec().epoch(),
                        placementVersion,
                        previous,
                        manifest,
                        logEnd,
                        false))
                .thenApply(isCommitted -> {
                  if (!isCommitted) {
                    region.folder().refused();
                  }
                  require(isCommitted, "its flush was refused");
                  committedObjects = null;
                  last.install();
                  region.tail().flushBegan(logEnd);
                  region.tail().flushEnded(true);
                  return manifest;
                }));
  }

  /** No row expires, since the TTL can change between two parts. */
  private RegionStore.Rewrite flush(RegionStore store) {
    require(region.state() == RegionState.OPENING, "it is no longer wanted");
    TableSchema whole = region.schema().withEachExpiry(each -> each.withExpiry(0, Long.MIN_VALUE));
    return store.flush(whole, expiry.rewriteTime(), StoredTotals.NONE);
  }

  private CompletableFuture<ObjectName> write(RegionStore.Rewrite flush) {
    CompletableFuture<ObjectName> written = services.loop().adopt(flush.write());
    pace.follow(written, true);
    return written.whenComplete((_, failure) -> {
      if (failure != null) {
        flush.abandon();
      }
    });
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "its log does not fit in memory, and " + otherwise);
    }
  }
}
