package io.tallow.storage;

import io.tallow.disk.LogRecord;
import io.tallow.disk.LogWriter;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.StorageRequest.Written;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Takes a write through its checks, the log and the memtables. */
final class Writes {
  private static final long MAX_BYTES_IN_FLIGHT = 64 << 20;

  private final LogWriter log;
  private final Regions regions;
  private final VersionCheck versions;
  private final Housekeeper housekeeper;
  private long bytesInFlight;

  private record Admitted(int position, Region region, byte[] rows) {}

  Writes(LogWriter log, Regions regions, VersionCheck versions, Housekeeper housekeeper) {
    this.log = log;
    this.regions = regions;
    this.versions = versions;
    this.housekeeper = housekeeper;
  }

  CompletableFuture<Written> write(Write request) {
    List<Batch> batches = request.batches();
    if (bytesInFlight > MAX_BYTES_IN_FLIGHT) {
      return CompletableFuture.completedFuture(
          new Written(Collections.nCopies(batches.size(), Outcome.BUSY)));
    }
    long bytes = 0;
    List<StorageRequest.Target> targets = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      bytes += batch.rows().length;
      targets.add(batch.target());
    }
    long charged = bytes;
    bytesInFlight += charged;
    Outcome[] outcomes = new Outcome[batches.size()];
    return regions
        .opened(targets)
        .thenCompose(_ -> checkVersions(targets, outcomes))
        .thenCompose(_ -> append(admit(batches, outcomes), outcomes))
        .whenComplete((_, _) -> bytesInFlight -= charged);
  }

  private CompletableFuture<?> checkVersions(
      List<StorageRequest.Target> targets, Outcome[] outcomes) {
    CompletableFuture<?>[] checks = new CompletableFuture<?>[outcomes.length];
    for (int i = 0; i < outcomes.length; i++) {
      int position = i;
      Region region = regions.serving(targets.get(i));
      CompletableFuture<Outcome> check =
          region == null
              ? CompletableFuture.completedFuture(Outcome.NOT_SERVING)
              : versions.forWrite(region, targets.get(i).version());
      checks[i] = check.thenAccept(outcome -> outcomes[position] = outcome);
    }
    return CompletableFuture.allOf(checks);
  }

  /** Looks each region up again, since it may have been released during the checks (S8). */
  private List<Admitted> admit(List<Batch> batches, Outcome[] outcomes) {
    List<Admitted> admitted = new ArrayList<>(batches.size());
    for (int i = 0; i < outcomes.length; i++) {
      if (outcomes[i] != Outcome.DONE) {
        continue;
      }
      Region region = regions.serving(batches.get(i).target());
      if (region == null) {
        outcomes[i] = Outcome.NOT_SERVING;
      } else if (!housekeeper.hasRoomFor(region)) {
        outcomes[i] = Outcome.BUSY;
      } else {
        admitted.add(new Admitted(i, region, batches.get(i).rows()));
      }
    }
    return admitted;
  }

  private CompletableFuture<Written> append(List<Admitted> admitted, Outcome[] outcomes) {
    if (admitted.isEmpty()) {
      return CompletableFuture.completedFuture(new Written(List.of(outcomes)));
    }
    List<LogRecord> records = new ArrayList<>(admitted.size());
    for (Admitted write : admitted) {
      RegionSpec spec = write.region().spec();
      records.add(new LogRecord(spec.regionId(), spec.epoch(), write.rows()));
      write.region().writeBegan();
    }
    return log.append(records)
        .thenAccept(entry -> apply(entry, admitted))
        .handle((_, failure) -> {
          if (failure != null) {
            giveUpLease(failure);
            admitted.forEach(write -> outcomes[write.position()] = Outcome.UNKNOWN);
          }
          return new Written(List.of(outcomes));
        });
  }

  private void apply(long entry, List<Admitted> admitted) {
    LogPosition position =
        regions.applied(entry, admitted.stream().mapToLong(write -> write.rows().length).sum());
    for (Admitted write : admitted) {
      write.region().writeLogged(position, write.rows());
      housekeeper.grew(write.region(), write.rows().length);
    }
  }

  /** Memory may now differ from the log, so the regions have to be rebuilt from it. */
  private void giveUpLease(Throwable failure) {
    if (TallowException.of(failure).code() == ErrorCode.INTERNAL) {
      LoggerFactory.getLogger(Writes.class).error("A logged write could not be applied", failure);
    }
    log.close();
  }
}
