package io.tallow.storage.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.Engine;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.region.Change;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.VersionCheck;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.StorageRequest.Written;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a write through its checks, the log and the memtables. */
public final class Writes {
  /** A tenant gets half, so a small write finds at most 8 MiB of its backlog ahead in the log. */
  private static final long WINDOW_BYTES = 16 << 20;

  /** A larger write counts as this much, so that several can be worked on at once. */
  private static final long MOST_BYTES = WINDOW_BYTES / 16;

  private final ChangeLog log;
  private final Regions regions;
  private final VersionCheck versions;
  private final Housekeeper housekeeper;

  private final Loop loop;
  private final Engine engine;
  private final Window window;
  private final MemoryBudget memory;
  private final long bootId;

  private record Admitted(int position, Region region, byte[] rows) {}

  public Writes(
      Services services,
      ChangeLog log,
      Regions regions,
      VersionCheck versions,
      Housekeeper housekeeper) {
    this.loop = services.loop();
    this.engine = services.engine();
    this.window = new Window(loop, WINDOW_BYTES, "the log is behind");
    this.memory =
        new MemoryBudget(
            "a storage node's memory for writes",
            HeapShare.WRITES.of(services.config().heap()),
            ErrorCode.OVERLOADED);
    this.bootId = services.config().identity().bootId();
    this.log = log;
    this.regions = regions;
    this.versions = versions;
    this.housekeeper = housekeeper;
  }

  /** Cancelling the future drops the write, unless it has reached the log. */
  public CompletableFuture<Written> write(Write request) {
    Long arriveBy = request.arriveBy();
    if (arriveBy != null && loop.nanoTime() > arriveBy) {
      return completedFuture(refusal(request, Outcome.NOT_SERVING));
    }
    List<Batch> batches = request.batches();
    long bytes = 0;
    long weight = 0;
    List<StorageRequest.Target> targets = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      bytes += batch.rows().length;
      weight += RowBatchReader.weightOf(batch.rows());
      targets.add(batch.target());
    }
    Job job = new Job(loop, request.caller().tenant(), request.caller().id(), memory);
    job.received(bytes);
    // It is held as it came and in its log entry, and then swells in memtables that it may
    // overfill.
    long needed = bytes + weight;
    // One that could never fit runs alone, and takes the rest from the caches.
    long excess = Math.max(0, needed - memory.largest());
    try {
      job.memory().charge(needed - excess);
    } catch (TallowException _) {
      return completedFuture(refusal(request, Outcome.BUSY));
    }
    engine.displaceCaches(excess);
    long share = Math.min(bytes, MOST_BYTES);
    Duration longestWait = Duration.ofMillis(request.caller().millisLeft());
    CompletableFuture<Written> reply = new CompletableFuture<>();
    regions
        .opened(targets)
        // In a later task, since a cancellation that was held up with the write is read first.
        .thenComposeAsync(_ -> window.enter(job, Kind.ofWrite(job), share, longestWait), loop)
        .handle((place, _) ->
            place == null
                ? completedFuture(refusal(request, Outcome.BUSY))
                : store(job, request, targets).whenComplete((_, _) -> place.release()))
        .thenCompose(stored -> stored)
        .whenComplete((written, failure) -> {
          job.close();
          engine.displaceCaches(-excess);
          var _ = failure == null ? reply.complete(written) : reply.completeExceptionally(failure);
        });
    reply.whenComplete((_, _) -> job.stop(MemoryBudget.ended()));
    return reply;
  }

  /** Its client may by now have written the same rows again, or corrected them (S9). */
  private boolean isUnwanted(Job job, Write request) {
    Long notAfter = request.notAfter();
    long now = loop.nanoTime();
    return job.isStopped()
        || (notAfter != null && now > notAfter)
        || Duration.ofNanos(now - job.arrival()).toMillis() > request.caller().millisLeft();
  }

  private Written refusal(Write request, Outcome outcome) {
    return written(Collections.nCopies(request.batches().size(), outcome));
  }

  private Written written(List<Outcome> outcomes) {
    return new Written(outcomes, loop.nanoTime(), bootId);
  }

  private CompletableFuture<Written> store(
      Job job, Write request, List<StorageRequest.Target> targets) {
    Outcome[] outcomes = new Outcome[targets.size()];
    return checkVersions(request.batches(), targets, outcomes)
        .thenCompose(_ ->
            isUnwanted(job, request)
                ? completedFuture(refusal(request, Outcome.NOT_SERVING))
                : append(admit(request.batches(), outcomes), outcomes));
  }

  private CompletableFuture<?> checkVersions(
      List<Batch> batches, List<StorageRequest.Target> targets, Outcome[] outcomes) {
    CompletableFuture<?>[] checks = new CompletableFuture<?>[outcomes.length];
    for (int i = 0; i < outcomes.length; i++) {
      int position = i;
      Region region = regions.serving(targets.get(i));
      CompletableFuture<Outcome> check =
          region == null
              ? CompletableFuture.completedFuture(Outcome.NOT_SERVING)
              : versions.forWrite(region, targets.get(i).version(), batches.get(i).use());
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
      return CompletableFuture.completedFuture(written(List.of(outcomes)));
    }
    List<ChangeLog.Item> items = new ArrayList<>(admitted.size());
    for (Admitted write : admitted) {
      items.add(
          new ChangeLog.Item(write.region(), new Change(Change.Kind.ROWS, null, 0, write.rows())));
    }
    return log.append(items)
        .thenApply(stored -> {
          if (!stored) {
            admitted.forEach(write -> outcomes[write.position()] = Outcome.UNKNOWN);
          }
          return written(List.of(outcomes));
        });
  }
}
