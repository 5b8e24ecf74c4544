package io.tallow.disk.upkeep;

import io.tallow.disk.io.FileBytes;
import io.tallow.disk.io.FileHeader;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorClient;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a disk to the first cluster that it meets. Ids repeat between clusters, so in another it
 * would serve the wrong data, and delete its own as unknown.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final String PATH = "cluster";
  private static final String TEMPORARY = "cluster.new";
  private static final FileHeader HEADER = new FileHeader("TDSK", 1);
  private static final Duration COORDINATOR_LIMIT = Duration.ofSeconds(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Loop loop;
  private final Volume volume;
  private final CoordinatorClient coordinator;
  private final String node;
  private String clusterId = "";

  public Membership(Environment environment, CoordinatorClient coordinator, String node) {
    this.loop = environment.loop();
    this.volume = environment.volume();
    this.coordinator = coordinator;
    this.node = node;
  }

  /** Waits for a coordinator, and fails if the disk belongs to another cluster. */
  public CompletableFuture<Done> join() {
    return awaitClusterId()
        .thenCompose(offered ->
            loop.offload(() -> recall(offered))
                .thenApply(stored -> {
                  clusterId = stored;
                  requireOwnCluster(offered);
                  return Done.DONE;
                }));
  }

  CompletableFuture<DiskDuties> fetchDuties(List<Long> leases, @Nullable List<Long> regionIds) {
    return coordinator
        .call(new FetchDuties(node, leases, regionIds), COORDINATOR_LIMIT)
        .thenApply(duties -> {
          requireOwnCluster(duties.clusterId());
          return duties;
        });
  }

  private CompletableFuture<String> awaitClusterId() {
    return coordinator
        .call(new FetchDuties(node, List.of(), null), COORDINATOR_LIMIT)
        .thenApply(DiskDuties::clusterId)
        .exceptionallyCompose(_ -> loop.sleep(RETRY_PAUSE).thenCompose(_ -> awaitClusterId()));
  }

  private void requireOwnCluster(String offered) {
    if (!offered.equals(clusterId)) {
      String message =
          "%s holds data of cluster %s, but its coordinators are of cluster %s"
              .formatted(node, clusterId, offered);
      LOG.error("{}", message);
      throw new TallowException(ErrorCode.FORBIDDEN, message);
    }
  }

  /** Returns the stored cluster id, after storing the offered one if there is none. */
  private String recall(String offered) throws IOException {
    if (!volume.list("").contains(PATH)) {
      try (Volume.File file = volume.create(TEMPORARY)) {
        FileBytes.write(file, 0, HEADER.encode());
        FileBytes.write(file, FileHeader.BYTES, offered.getBytes(StandardCharsets.UTF_8));
        file.sync();
      }
      volume.rename(TEMPORARY, PATH);
      volume.syncFolder("");
    }
    try (Volume.File file = volume.open(PATH)) {
      HEADER.check(FileBytes.read(file, 0, FileHeader.BYTES), PATH);
      int length = (int) file.size() - FileHeader.BYTES;
      return new String(FileBytes.read(file, FileHeader.BYTES, length), StandardCharsets.UTF_8);
    }
  }
}
