package io.tallow.engine;

import io.tallow.engine.scan.Allotment;
import io.tallow.engine.scan.StaleBuckets;
import io.tallow.engine.series.TimeSet;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The computing part of a rollup's step, which can outlive the step.
 *
 * <p>A slow step is interrupted when a flush or a correction needs the region. The next step tries
 * fewer buckets, but it cannot try less than one. So the work on a single bucket goes on meanwhile,
 * and the next step stores its result, unless the bucket's rows have changed.
 */
final class BucketWork {
  /** Pieces that have been written are kept for another try, in this share of the memory. */
  private static final int KEPT_SHARE = 4;

  private record Piece(KeyRange keys, TimeSet times) {}

  final Allotment allotment;
  private final Map<Piece, CompletableFuture<UnflushedRows>> pieces = new ConcurrentHashMap<>();

  /** Pieces are computed one after the other. */
  private volatile CompletableFuture<?> latest = CompletableFuture.completedFuture(this);

  private volatile CompletableFuture<?> awaited = latest;
  private volatile TimeSet bucket = TimeSet.NONE;
  private volatile boolean isStopped;

  BucketWork(Allotment allotment) {
    this.allotment = allotment;
  }

  /** Returns the one bucket for which it outlasts interruptions, or no times. */
  TimeSet bucket() {
    return bucket;
  }

  void persistFor(TimeSet oneBucket) {
    bucket = oneBucket;
  }

  /** Gives a piece's rows, which it computes unless an earlier step has begun to. */
  CompletableFuture<UnflushedRows> rowsOf(
      StaleBuckets stale, Supplier<CompletableFuture<UnflushedRows>> compute) {
    var piece = new Piece(stale.keys(), stale.times());
    CompletableFuture<UnflushedRows> computed = pieces.get(piece);
    if (computed == null) {
      computed = idle().thenComposeAsync(_ -> compute.get(), allotment.turns());
      latest = computed;
      pieces.put(piece, computed);
    }
    CompletableFuture<UnflushedRows> rows = computed.copy();
    awaited = rows;
    return rows;
  }

  void pieceWritten() {
    Reservation memory = allotment.memory();
    if (latest.isDone() && (bucket.isEmpty() || memory.held() > memory.largest() / KEPT_SHARE)) {
      forgetPieces();
    }
  }

  void forgetPieces() {
    pieces.clear();
    allotment.memory().release(allotment.memory().held());
  }

  /** Makes the step that waits for it fail soon. */
  void interrupt() {
    if (bucket.isEmpty()) {
      stop();
    } else {
      awaited.completeExceptionally(givenUp());
    }
  }

  /** Ends it for good. Its memory stays charged until it is closed. */
  void stop() {
    isStopped = true;
    allotment.memory().stop(givenUp());
  }

  boolean canGoOn() {
    return !bucket.isEmpty() && !isStopped && !latest.isCompletedExceptionally();
  }

  /** Completes once it reads no objects. */
  CompletableFuture<?> idle() {
    return latest.handle((_, _) -> this);
  }

  /** No step may be using it. */
  void close() {
    if (!latest.isDone()) {
      stop();
    }
    var _ = idle().thenRun(allotment.memory()::close);
  }

  private static TallowException givenUp() {
    return new TallowException(ErrorCode.UNAVAILABLE, "the rewrite was given up");
  }
}
