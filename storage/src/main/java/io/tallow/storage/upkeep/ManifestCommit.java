package io.tallow.storage.upkeep;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Services;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Has the leader commit a region's next manifest (S14). */
final class ManifestCommit {
  static final Duration CALL_LIMIT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Services services;
  private final Region region;
  private final CommitManifest request;
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  private ManifestCommit(Services services, Region region, CommitManifest request) {
    this.services = services;
    this.region = region;
    this.request = request;
  }

  /** Asks until it knows, because no other rewrite can start while this one's fate is open. */
  static CompletableFuture<Boolean> run(Services services, Region region, CommitManifest request) {
    var commit = new ManifestCommit(services, region, request);
    commit.ask();
    return commit.outcome;
  }

  private void ask() {
    if (region.state() == RegionState.CLOSED) {
      outcome.complete(false);
      return;
    }
    services
        .coordinator()
        .call(request, CALL_LIMIT)
        .whenComplete((reply, failure) -> {
          if (failure != null) {
            services.loop().schedule(PAUSE, this::ask);
            return;
          }
          if (reply.placement() != null) {
            region.folder().learn(reply.placement());
          }
          if (reply.accepted()) {
            region.folder().committed(request.manifest());
          }
          if (reply.neverAccepted()) {
            outcome.completeExceptionally(
                new TallowException(ErrorCode.UNAVAILABLE, "the region has got other disks"));
          } else {
            outcome.complete(reply.accepted());
          }
        });
  }
}
