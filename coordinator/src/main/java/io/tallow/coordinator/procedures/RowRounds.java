package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.RollupQuery;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Stores a committed block's rows, in rounds that give each owner no more than it can take at once.
 * Progress is not stored, since the next leader can safely send all the rows again.
 */
final class RowRounds {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** The weight of a piece, and of the pieces after which an owner's request is closed. */
  private static final long MOST_WEIGHT = 2 << 20;

  private record Piece(long regionId, TableRows rows) {}

  private record Reply(Piece piece, StorageRequest.Outcome outcome) {}

  private final Context context;
  private final LongFunction<Outcome<Task, Change>> then;
  private final Set<Piece> left = new LinkedHashSet<>();
  private String refusal = "";
  private long sealedRows;

  private RowRounds(Context context, LongFunction<Outcome<Task, Change>> then) {
    this.context = context;
    this.then = then;
  }

  /** Goes on with the number of rows that were left out, because their buckets are sealed. */
  static Outcome<Task, Change> store(
      Context context, List<TableRows> all, LongFunction<Outcome<Task, Change>> then) {
    var rounds = new RowRounds(context, then);
    all.forEach(rounds::deal);
    return rounds.round();
  }

  private void deal(TableRows rows) {
    rows.byRegion(context)
        .forEach((regionId, share) ->
            share.inPieces(MOST_WEIGHT).forEach(piece -> left.add(new Piece(regionId, piece))));
  }

  private Outcome<Task, Change> round() {
    for (Piece piece : List.copyOf(left)) {
      // It has split, or its table is gone.
      if (context.regions().find(piece.regionId()) == null) {
        left.remove(piece);
        deal(piece.rows());
      }
    }
    if (left.isEmpty()) {
      return then.apply(sealedRows);
    }
    List<Function<Environment, CompletableFuture<List<Reply>>>> calls = new ArrayList<>();
    nextByOwner().forEach((lease, pieces) -> calls.add(write(lease, pieces)));
    if (calls.isEmpty()) {
      calls.add(io -> afterPause(io, List.of()));
    }
    return context.callAll(
        "the block's rows in region " + left.iterator().next().regionId() + refusal,
        calls,
        replies -> take(replies.stream().flatMap(List::stream).toList()));
  }

  private Map<Long, List<Piece>> nextByOwner() {
    Map<Long, List<Piece>> byOwner = new TreeMap<>();
    Map<Long, Long> weights = new HashMap<>();
    for (Piece piece : left) {
      Region region = context.regions().get(piece.regionId());
      if (isReady(region) && weights.getOrDefault(region.lease(), 0L) < MOST_WEIGHT) {
        weights.merge(region.lease(), piece.rows().weight(), Long::sum);
        byOwner.computeIfAbsent(region.lease(), _ -> new ArrayList<>()).add(piece);
      }
    }
    return byOwner;
  }

  private boolean isReady(Region region) {
    return region.tenure().isConfirmed()
        && context.state().leases().findLive(region.lease()) != null;
  }

  private Function<Environment, CompletableFuture<List<Reply>>> write(
      long lease, List<Piece> pieces) {
    var request = new StorageRequest.Write(pieces.stream().map(this::batchOf).toList());
    Address owner = context.state().addressOf(lease);
    return io ->
        io.network()
            .call(owner, request, CALL_TIMEOUT)
            .thenApply(StorageRequest.Written::outcomes)
            .exceptionally(_ -> Collections.nCopies(pieces.size(), StorageRequest.Outcome.UNKNOWN))
            .thenCompose(outcomes -> {
              List<Reply> replies =
                  IntStream.range(0, pieces.size())
                      .mapToObj(i -> new Reply(pieces.get(i), outcomes.get(i)))
                      .toList();
              return outcomes.contains(StorageRequest.Outcome.DONE)
                  ? CompletableFuture.completedFuture(replies)
                  : afterPause(io, replies);
            });
  }

  private static CompletableFuture<List<Reply>> afterPause(Environment io, List<Reply> replies) {
    return io.loop().sleep(PAUSE).thenApply(_ -> replies);
  }

  private StorageRequest.Batch batchOf(Piece piece) {
    Region region = context.regions().get(piece.regionId());
    long version = context.catalog().table(region.tableId()).schema().version();
    var target =
        new StorageRequest.Target(
            region.id(), region.epoch(), region.tableId(), RegionSpec.passFor(version));
    return new StorageRequest.Batch(target, piece.rows().batch());
  }

  private Outcome<Task, Change> take(List<Reply> replies) {
    List<Region> busy = new ArrayList<>();
    refusal = "";
    for (Reply reply : replies) {
      Region region = context.regions().find(reply.piece().regionId());
      if (reply.outcome() == StorageRequest.Outcome.DONE) {
        left.remove(reply.piece());
      } else if (region != null) {
        refusal = " (region " + region.id() + " answered " + reply.outcome() + ")";
        if (reply.outcome() == StorageRequest.Outcome.BUSY && isReady(region)) {
          busy.add(region);
        }
      }
    }
    busy.removeIf(region -> tableOf(region).allRollups().isEmpty());
    return busy.isEmpty()
        ? round()
        : HeldRegions.ask(
            context,
            busy,
            reports -> {
              busy.forEach(region ->
                  leaveOutBefore(reports.sealedBefore(tableOf(region), List.of(region)), region));
              return round();
            });
  }

  private TableSchema tableOf(Region region) {
    return context.catalog().table(region.tableId()).schema();
  }

  /** They have expired. A view misses them only if a node of 0.5.0 has let their block commit. */
  private void leaveOutBefore(long sealedBefore, Region region) {
    for (Piece piece : List.copyOf(left)) {
      if (piece.regionId() == region.id()) {
        sealedRows +=
            piece.rows().countBefore(sealedBefore, RollupQuery.columnsReadIn(tableOf(region)));
        left.remove(piece);
        piece.rows().from(sealedBefore).ifPresent(this::deal);
      }
    }
  }
}
