package io.tallow.storage.upkeep;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResults;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.RegionExpiry;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.SpreadCorrections;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's part in deletes and updates (S20).
 *
 * <p>A correction never enters the log. A flush fixes its place among the region's writes, and its
 * effect is staged in the manifest. Replays, heirs, splits and repair thus need to know nothing of
 * it. Settling it takes it out of that stage in one commit, so a repeat finds nothing to do.
 */
public final class Corrector {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /**
   * The next correction waits for that compaction, which may be a large one that was due anyway.
   */
  private static final int CORRECTIONS_PER_COMPACTION = 12;

  /** How much larger a correction is on the heap than in its message. */
  private static final int DECODED_GROWTH = 12;

  private final Services services;
  private final Housekeeper housekeeper;

  /** The latest correction that each open region has heard of. */
  private final Map<Region, Work> latest = new HashMap<>();

  private final Set<Work> preparing = new HashSet<>();

  public Corrector(Services services, Regions regions, Housekeeper housekeeper) {
    this.services = services;
    this.housekeeper = housekeeper;
    regions.tell(region -> {
      Work work = region.state() == RegionState.CLOSED ? latest.remove(region) : null;
      if (work != null) {
        work.end();
      }
    });
  }

  public CompletableFuture<RegionRequest.Prepared> prepare(
      Region region, RegionRequest.PrepareCorrection request) {
    Work work = workOn(region, request.id());
    // A count changes nothing, and a new leader repeats one that the last had already settled.
    if (work.id != request.id() || (work.isEnded && !request.onlyCounts())) {
      throw unavailable(region, "is past this correction");
    }
    var reply = new CompletableFuture<RegionRequest.Prepared>();
    Loop.Timer timer =
        services
            .loop()
            .schedule(
                LONGEST_WAIT,
                () -> reply.complete(new RegionRequest.Prepared(false, 0, null, null)));
    work.start(request)
        .whenComplete((rows, failure) -> {
          timer.cancel();
          TallowException error = failure == null ? null : TallowException.of(failure);
          if (error == null) {
            reply.complete(new RegionRequest.Prepared(true, rows, null, null));
          } else if (isWorthRepeating(error)) {
            reply.completeExceptionally(error);
          } else {
            reply.complete(new RegionRequest.Prepared(false, 0, error.code(), error.getMessage()));
          }
        });
    return reply;
  }

  /**
   * Whether the leader still lacks this node's word that the correction is prepared. It then has
   * yet to ask whether the client waits, so a client that has had an error never sees it commit
   * (S20).
   */
  public boolean isPreparing(long id) {
    return preparing.stream()
        .anyMatch(
            work -> work.id == id && !work.isEnded && work.region.state() == RegionState.SERVING);
  }

  public CompletableFuture<Done> settle(Region region, RegionRequest.SettleCorrection request) {
    Work work = workOn(region, request.id());
    if (work.id != request.id()) {
      return completedFuture(Done.DONE);
    }
    work.end();
    long now = services.clock().wallNanos();
    CompletableFuture<?> pause = region.snapshots().pause();
    return (pause == null ? work.idle : CompletableFuture.allOf(work.idle, pause))
        .thenRun(() -> work.wasStaged |= region.store().stagedCorrection().isPresent())
        .thenCompose(_ -> rewrite(region, () -> work.settling(request.takesEffect(), now)))
        .thenApply(_ -> {
          work.settled(request.takesEffect());
          // An owner that has inherited the stage does not know whether it changes rows.
          if (request.takesEffect() || work.hasChangedRows) {
            region.corrected();
          }
          if (work.hasChangedRows && ++work.uncompacted >= CORRECTIONS_PER_COMPACTION) {
            work.uncompacted = 0;
            // Each correction adds a run, and they can come much faster than the compactor looks.
            var _ = housekeeper.rewriterOf(region).compactUnlessHeld();
          }
          var _ = shedMasks(region);
          return Done.DONE;
        });
  }

  /** Compacts for as long as the region has too many masks, and compactions succeed. */
  private CompletableFuture<Done> shedMasks(Region region) {
    if (region.state() != RegionState.SERVING || !region.store().hasTooManyMasks()) {
      return completedFuture(Done.DONE);
    }
    // None is due while the masked objects are remote.
    ObjectName before = region.folder().manifest();
    return housekeeper
        .rewriterOf(region)
        .compactUnlessHeld()
        .thenCompose(committed ->
            committed && !Objects.equals(before, region.folder().manifest())
                ? shedMasks(region)
                : completedFuture(Done.DONE));
  }

  private Work workOn(Region region, long id) {
    Work earlier = latest.get(region);
    if (earlier != null && earlier.id >= id) {
      return earlier;
    }
    Work work = new Work(region, id);
    if (earlier != null) {
      earlier.end();
      work.idle = earlier.idle;
      work.uncompacted = earlier.uncompacted;
    }
    latest.put(region, work);
    return work;
  }

  private static boolean isWorthRepeating(TallowException error) {
    return error.code().isTemporary() && error.code() != ErrorCode.SERIALIZATION_FAILURE;
  }

  private CompletableFuture<?> rewrite(
      Region region, Supplier<RegionStore.@Nullable Rewrite> start) {
    housekeeper.rewriterOf(region).hurry();
    // A failed rewrite is tried again, which would not bring back a lost snapshot.
    var refusal = new AtomicReference<TallowException>();
    CompletableFuture<Boolean> committed =
        housekeeper
            .rewriterOf(region)
            .runInTurn(() -> {
              // A released region's last manifest may already be on its way to a split's children.
              if (region.state() != RegionState.SERVING) {
                throw unavailable(region, "no longer serves here");
              }
              try {
                return start.get();
              } catch (TallowException refused) {
                refusal.set(refused);
                return null;
              }
            });
    return requireCommit(region, committed)
        .thenRun(() -> {
          TallowException refused = refusal.get();
          if (refused != null) {
            throw refused;
          }
        });
  }

  private static CompletableFuture<?> requireCommit(
      Region region, CompletableFuture<Boolean> rewrite) {
    return rewrite.thenAccept(committed -> {
      if (!committed) {
        throw unavailable(region, "could not store its manifest");
      }
    });
  }

  private static TallowException unavailable(Region region, String reason) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "region " + region.spec().regionId() + " " + reason);
  }

  /** One correction in one epoch of a region. */
  private final class Work {
    final Region region;
    final long id;

    /** Completes when no preparation is open on the region. */
    CompletableFuture<?> idle = completedFuture(Done.DONE);

    boolean isEnded;
    boolean hasChangedRows;
    boolean wasStaged;

    // What an earlier owner has staged may be of any kind.
    boolean isSpread = true;

    int uncompacted;
    private @Nullable CompletableFuture<Long> prepared;

    /** Null once it is settled. What an earlier owner has staged may have read anything. */
    private @Nullable Correction reader = Correction.deletingAll();

    private long readerBytes;
    private RegionStore.@Nullable Preparation preparation;

    Work(Region region, long id) {
      this.region = region;
      this.id = id;
    }

    CompletableFuture<Long> start(RegionRequest.PrepareCorrection request) {
      if (prepared == null
          || (prepared.isCompletedExceptionally()
              && isWorthRepeating(TallowException.of(prepared.exceptionNow())))) {
        MemoryBudget memory = services.engine().scanMemory();
        var job = new Job(services.loop(), request.tenant(), 0, memory);
        housekeeper.rewriterOf(region).hurry();
        preparing.add(this);
        prepared =
            idle.thenCompose(_ -> request.onlyCounts() ? count(job) : stage(request, job))
                .whenComplete((_, _) -> {
                  preparing.remove(this);
                  job.close();
                  region.deletions().preparationEnded(id);
                  closePreparation();
                });
        idle = prepared.handle((_, _) -> Done.DONE);
      }
      return prepared;
    }

    private void closePreparation() {
      if (preparation != null) {
        preparation.close();
        preparation = null;
      }
    }

    private CompletableFuture<Long> count(Job job) {
      ScanPlan plan =
          new RegionExpiry(region, services.clock())
              .limit(ScanPlan.counting(region.schema()), services.clock().agreedNanos())
              .withoutSeriesOfLostTags(region.schema());
      RegionStore.Snapshot rows = region.store().pin();
      return services
          .loop()
          .adopt(
              services.engine().scan(plan, List.of(rows), services.workers().of(job), job.memory()))
          .thenApply(found ->
              ((Vector.Longs) ScanResults.finish(plan, List.of(found)).columns().getFirst())
                  .values()[0])
          .whenComplete((_, _) -> rows.close());
    }

    private CompletableFuture<Long> stage(RegionRequest.PrepareCorrection request, Job job) {
      CompletableFuture<Correction> correction =
          CompletableFuture.supplyAsync(
              () -> Codec.decode(request.correction(), Correction.class),
              services.workers().of(job));
      TableSchema table = region.schema();
      KeyRange own = region.spec().range();
      CompletableFuture<Boolean> reachesOthers =
          correction.thenApplyAsync(
              decoded ->
                  decoded.keysIn(table, KeyRange.ALL).stream()
                      .anyMatch(keys -> !own.contains(keys.first()) || !own.contains(keys.last())),
              services.workers().of(job));
      // A write that failed for its client may still wait in the log, and counts as earlier (S9).
      return shedMasks(region)
          .thenCompose(_ -> services.loop().adopt(reachesOthers))
          .thenAccept(reaches -> isSpread = reaches)
          .thenCompose(_ -> services.loop().adopt(correction))
          .thenAccept(decoded -> {
            region.deletions().preparationBegan(id, decoded);

            reader = decoded;
            readerBytes = (long) DECODED_GROWTH * request.correction().length;
          })
          .thenCompose(_ -> services.loop().adopt(region.writesApplied()))
          .thenCompose(_ -> requireCommit(region, housekeeper.rewriterOf(region).flushUnlessHeld()))
          .thenCompose(_ -> stageRestorable(correction.join(), job));
    }

    /**
     * Expired rows that are only kept, as for a backup, are corrected if they can be. They must not
     * fail a statement whose client cannot see them.
     */
    private CompletableFuture<Long> stageRestorable(Correction correction, Job job) {
      var expiry = new RegionExpiry(region, services.clock());
      return stageFrom(now -> expiry.restorableFrom(correction, now), correction, job)
          .exceptionallyCompose(failure -> {
            long now = services.clock().agreedNanos();
            long reached =
                Math.max(expiry.restorableFrom(correction, now), region.store().oldestStoredTime());
            return !TallowException.of(failure).code().isTemporary()
                    && reached < expiry.surelyRestorableFrom(now)
                ? stageFrom(expiry::surelyRestorableFrom, correction, job)
                : failedFuture(failure);
          });
    }

    private CompletableFuture<Long> stageFrom(
        LongUnaryOperator restorableFrom, Correction correction, Job job) {
      closePreparation();
      return rewrite(region, () -> open(restorableFrom, correction, job))
          .thenCompose(_ -> stageAll(requireNonNull(preparation)));
    }

    /** Takes a rewrite's turn only so that no compaction is under way, and starts none. */
    private RegionStore.@Nullable Rewrite open(
        LongUnaryOperator restorableFrom, Correction correction, Job job) {
      long now = services.clock().agreedNanos();
      long snapshot = correction.basis() == null ? 0 : correction.basis().snapshot();
      preparation =
          region
              .store()
              .prepare(
                  new RegionStore.Request(
                      id,
                      correction,
                      snapshot == 0 ? null : region.snapshots().require(snapshot),
                      region.schema(),
                      now,
                      restorableFrom.applyAsLong(now),
                      services.workers().of(job),
                      () -> services.engine().scanMemory().open(job.tenant())));
      return null;
    }

    private CompletableFuture<Long> stageAll(RegionStore.Preparation open) {
      if (isEnded) {
        throw unavailable(region, "has given up the correction");
      }
      return services
          .loop()
          .adopt(open.advance().thenApply(_ -> Done.DONE))
          .thenCompose(_ -> rewrite(region, open::stage))
          .thenCompose(_ -> {
            hasChangedRows = open.rows() > 0;
            return open.isComplete() ? completedFuture(open.rows()) : stageAll(open);
          });
    }

    RegionStore.@Nullable Rewrite settling(boolean takesEffect, long nowNanos) {
      RegionStore.Rewrite rewrite = region.store().settle(id, takesEffect, nowNanos);
      if (rewrite != null && takesEffect) {
        // No scan sees a block's correction half done, since its table is held (S19).
        rewrite.put(
            Section.SETTLED,
            SpreadCorrections.sectionAfter(region, id, isSpread && !region.isHeld()));
      }
      return rewrite;
    }

    void settled(boolean tookEffect) {
      if (tookEffect && reader != null) {
        region.snapshots().noteReader(reader, wasStaged, readerBytes);
        if (wasStaged) {
          region.snapshots().noteSettled(id, reader);
        }
      }
      reader = null;
    }

    void end() {
      isEnded = true;
      if (preparation != null) {
        preparation.stop();
      }
    }
  }
}
