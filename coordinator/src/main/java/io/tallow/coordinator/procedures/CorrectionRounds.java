package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Codec;
import io.tallow.wire.CorrectionOrder;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Asks the owners of a correction's regions, in rounds, until each has done its part. Progress is
 * kept by keys, since a split's children inherit what their parent has done. It is not stored: the
 * owners remember it, so the next leader simply asks them all again.
 */
final class CorrectionRounds {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_ROLLBACK = Duration.ofSeconds(10);
  private static final int REGIONS_PER_OWNER = 4;

  /** If owners go on dying while they prepare it, the statement may be what kills them. */
  private static final int MOST_ROUNDS_WITH_LOSSES = 2;

  private final Context context;
  private final CorrectRows.Job job;
  private final long begunAt;

  /** The first and last keys of the regions that have done their part. */
  private final NavigableMap<Long, Long> done = new TreeMap<>();

  private final Set<Long> owners = new HashSet<>();
  private int roundsWithLosses;
  private boolean onlyCounts;
  private long rows;

  CorrectionRounds(Context context, CorrectRows.Job job) {
    this.context = context;
    this.job = job;
    begunAt = now();
  }

  private long now() {
    return context.environment().loop().nanoTime();
  }

  /** Has it staged everywhere, and goes on with the number of rows that it changes. */
  Outcome<Task, Change> prepare(CorrectionOrder order, LongFunction<Outcome<Task, Change>> then) {
    return prepare(
        order.database(),
        requireNonNull(order.correction()),
        more -> Senders.ifAwaited(context, order.sender(), false, more),
        then);
  }

  /** The same, and {@code between} decides whether to go on after each round. */
  Outcome<Task, Change> prepare(
      String database,
      byte[] correction,
      Function<Supplier<Outcome<Task, Change>>, Outcome<Task, Change>> between,
      LongFunction<Outcome<Task, Change>> then) {
    List<Region> left = left();
    if (left.isEmpty()) {
      return then.apply(rows);
    }
    if (owners.removeIf(lease -> context.state().leases().findLive(lease) == null)
        && ++roundsWithLosses > MOST_ROUNDS_WITH_LOSSES) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "storage nodes kept failing while they ran the statement");
    }

    return round(
        left,
        target ->
            new RegionRequest.PrepareCorrection(target, job.id(), database, correction, onlyCounts),
        this::count,
        () ->
            left().isEmpty()
                ? then.apply(rows)
                : between.apply(() -> prepare(database, correction, between, then)));
  }

  /** Counts the rows of a held table. */
  Outcome<Task, Change> countRows(
      String database,
      Function<Supplier<Outcome<Task, Change>>, Outcome<Task, Change>> between,
      LongFunction<Outcome<Task, Change>> then) {
    onlyCounts = true;
    return prepare(database, Codec.encode(Correction.deletingAll()), between, then);
  }

  private boolean count(RegionRequest.Prepared reply) {
    if (reply.error() != null) {
      throw new TallowException(reply.error(), String.valueOf(reply.message()));
    }
    rows += reply.rows();
    return reply.complete();
  }

  /**
   * Discarding needs room on the disks and a region that opens, so a rollback waits only so long.
   * What stays staged is harmless: its owner discards it later, or the next correction replaces it.
   */
  Outcome<Task, Change> settle(boolean takesEffect, Supplier<Outcome<Task, Change>> then) {
    boolean isLate = now() - begunAt > LONGEST_ROLLBACK.toNanos();
    List<Region> left =
        left().stream()
            .filter(
                region -> takesEffect || !(isLate || context.stalledOpenings().isStalled(region)))
            .toList();
    return left.isEmpty()
        ? then.get()
        : round(
            left,
            target -> new RegionRequest.SettleCorrection(target, job.id(), takesEffect),
            _ -> true,
            () -> settle(takesEffect, then));
  }

  private List<Region> left() {
    return job.regions(context).stream().filter(region -> !isDone(region.range())).toList();
  }

  private boolean isDone(KeyRange range) {
    Map.Entry<Long, Long> before = done.floorEntry(range.first());
    return before != null && before.getValue() >= range.last();
  }

  private <R> Outcome<Task, Change> round(
      List<Region> left,
      Function<StorageRequest.Target, RegionRequest<R>> request,
      Predicate<R> isComplete,
      Supplier<Outcome<Task, Change>> then) {
    Map<Long, Integer> perOwner = new HashMap<>();
    List<Region> asked = new ArrayList<>();
    List<Function<Environment, CompletableFuture<Optional<R>>>> calls = new ArrayList<>();
    for (Region region : left) {
      Lease owner = context.state().leases().findLive(region.lease());
      if (owner != null
          && region.tenure().confirmedAt() != 0
          && perOwner.merge(owner.id(), 1, Integer::sum) <= REGIONS_PER_OWNER) {
        RegionRequest<R> message = request.apply(RegionSteps.target(context, region));
        asked.add(region);
        owners.add(owner.id());
        calls.add(io ->
            io.network()
                .call(owner.node().address(), message, CALL_LIMIT)
                .thenApply(Optional::of)
                .exceptionallyCompose(_ -> pause(io)));
      }
    }
    if (asked.isEmpty()) {
      calls.add(CorrectionRounds::pause);
    }
    return context.callAll(
        "region "
            + left.getFirst().id()
            + (left.size() > 1 ? " and " + (left.size() - 1) + " more" : ""),
        calls,
        replies -> {
          for (int i = 0; i < asked.size(); i++) {
            Region region = asked.get(i);
            if (isCurrent(region) && replies.get(i).filter(isComplete).isPresent()) {
              done.put(region.range().first(), region.range().last());
            }
          }
          return then.get();
        });
  }

  private static <R> CompletableFuture<Optional<R>> pause(Environment io) {
    return io.loop().sleep(PAUSE).thenApply(_ -> Optional.empty());
  }

  /** An owner that has been replaced may have answered from rows that are out of date (S7). */
  private boolean isCurrent(Region asked) {
    Region now = context.regions().find(asked.id());
    return now != null && now.epoch() == asked.epoch();
  }
}
