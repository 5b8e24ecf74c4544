package io.tallow.disk.client;

import io.tallow.disk.LogRecovery;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.DiskRequest.CopyLog;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.Tail;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Seals the open segment of a revoked lease (S12).
 *
 * <p>All replicas but one must be fenced, so that no two remain to take a write or confirm a query.
 * One of those that answer must also be sure to have each acknowledged entry. A replica that has
 * not restarted has all that it ever had. Of those that have restarted, at most one has an old
 * disk, so two that once had the entry are enough. With a quorum of three, any answers that leave
 * out only one replica include two such. With a quorum of two, that takes every replica.
 *
 * <p>Another disk node may have come back at a replica's address, and would call the log empty. So
 * an answer counts only from a life that is known under the replica's name.
 */
public final class LogSealer implements LogRecovery {
  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(3);

  /** A spare must copy the whole segment, so the replicas get this long to finish their tails. */
  private static final Duration HEAD_START = Duration.ofMillis(100);

  private final Loop loop;
  private final Network network;
  private final Function<String, @Nullable NodeIdentity> latestLife;

  /** {@code latestLife} gives the life of a named node that registered last, if any did. */
  public LogSealer(
      Loop loop, Network network, Function<String, @Nullable NodeIdentity> latestLife) {
    this.latestLife = latestLife;
    this.loop = loop;
    this.network = network;
  }

  /** Takes each replica's present boot id, or null if it does not answer. */
  public static boolean canVouch(Segment open, Function<NodeIdentity, @Nullable Long> bootIdOf) {
    int answering = 0;
    int unrestarted = 0;
    for (NodeIdentity replica : open.replicas()) {
      Long bootId = bootIdOf.apply(replica);
      answering += bootId == null ? 0 : 1;
      unrestarted += bootId != null && bootId == replica.bootId() ? 1 : 0;
    }
    int replicas = open.replicas().size();
    int twoOfAnyQuorum = replicas - open.syncsNeeded() + 2;
    return answering >= Math.min(replicas, twoOfAnyQuorum)
        || unrestarted >= Math.max(1, replicas - 1);
  }

  @Override
  public CompletableFuture<Segment> seal(
      Segment open, long trimmedBefore, List<NodeIdentity> spares) {
    Seal seal = new Seal(open, Math.max(open.firstEntry(), trimmedBefore));
    // After damage, one more answer may hold the entry, or show that nobody needs it.
    return seal.fence(() ->
            seal.isVouchedFor()
                && seal.leavesNoDoubt()
                && seal.longest(Tail::intactEnd) >= seal.longest(Tail::endEntry))
        .thenCompose(_ ->
            seal.isVouchedFor()
                ? seal.secureTail(spares)
                : CompletableFuture.failedFuture(seal.tooFew("vouch for")));
  }

  @Override
  public CompletableFuture<Segment> sealByForce(
      Segment open, long trimmedBefore, List<NodeIdentity> givenUp) {
    Seal seal = new Seal(open, Math.max(open.firstEntry(), trimmedBefore));
    return seal.fence(() -> false)
        .thenApply(_ -> {
          if (!seal.hasHeardAllBut(givenUp)) {
            throw seal.tooFew("answer for");
          }
          return seal.endAt(seal.longest(Tail::intactEnd));
        });
  }

  private final class Seal {
    final Segment open;
    final long firstEntry;
    final Map<NodeIdentity, Tail> tails = new LinkedHashMap<>();
    final Map<NodeIdentity, CompletableFuture<?>> fences = new LinkedHashMap<>();
    final Set<NodeIdentity> holders = new LinkedHashSet<>();
    final List<String> failedCopies = new ArrayList<>();

    Seal(Segment open, long firstEntry) {
      this.open = open;
      this.firstEntry = firstEntry;
    }

    /** Gives true as soon as the replies are enough, or false when no more will come. */
    CompletableFuture<Boolean> fence(BooleanSupplier enough) {
      FenceLog request = new FenceLog(open.lease(), firstEntry);
      for (NodeIdentity replica : open.replicas()) {
        fences.put(
            replica,
            network
                .call(replica.address(), request, FENCE_TIMEOUT)
                .thenAccept(tail -> note(replica, tail)));
      }
      return firstToSatisfy(List.copyOf(fences.values()), enough);
    }

    void note(NodeIdentity replica, Tail tail) {
      NodeIdentity latest = latestLife.apply(replica.name());
      if (tail.bootId() != replica.bootId()
          && (latest == null || tail.bootId() != latest.bootId())) {
        throw new TallowException(
            ErrorCode.UNAVAILABLE, "another node may answer for " + replica.name());
      }
      tails.put(replica, tail);
    }

    boolean hasHeardAll() {
      return tails.size() == open.replicas().size();
    }

    /**
     * With two restarted replicas, one more answer is worth a short wait, though it is not needed.
     */
    boolean leavesNoDoubt() {
      return hasHeardAll() || count((tail, boot) -> tail.bootId() != boot) <= 1;
    }

    /** Tests each answer with the boot id that its replica had when the segment opened. */
    long count(BiPredicate<Tail, Long> condition) {
      return tails.entrySet().stream()
          .filter(tail -> condition.test(tail.getValue(), tail.getKey().bootId()))
          .count();
    }

    /** Two hosts that were destroyed together may have left an entry to a single survivor. */
    boolean isVouchedFor() {
      return (hasHeardAll() || count((tail, boot) -> !tail.hasFolderOf(boot)) <= 1)
          && canVouch(
              open, replica -> tails.containsKey(replica) ? tails.get(replica).bootId() : null);
    }

    boolean hasHeardAllBut(List<NodeIdentity> givenUp) {
      return !tails.isEmpty()
          && open.replicas().stream()
              .allMatch(replica -> tails.containsKey(replica) || givenUp.contains(replica));
    }

    /**
     * Where the acknowledged entries end at the latest. An entry that is missing from so many
     * unrestarted replicas that the rest are no quorum was never acknowledged. Restarted replicas
     * count too, but for the one that may have lost it.
     */
    long acknowledgedBound() {
      int spare = open.replicas().size() - open.syncsNeeded();
      Stream<Tail> unrestarted =
          tails.entrySet().stream()
              .filter(tail -> tail.getKey().bootId() == tail.getValue().bootId())
              .map(Map.Entry::getValue);
      return Math.min(
          shortestBut(spare, unrestarted), shortestBut(spare + 1, tails.values().stream()));
    }

    static long shortestBut(int skipped, Stream<Tail> tails) {
      return tails
          .mapToLong(Tail::endEntry)
          .sorted()
          .skip(skipped)
          .findFirst()
          .orElse(Long.MAX_VALUE);
    }

    long longest(ToLongFunction<Tail> length) {
      return tails.values().stream().mapToLong(length).reduce(firstEntry, Math::max);
    }

    CompletableFuture<Segment> secureTail(List<NodeIdentity> spares) {
      // A damaged entry stays in the log, and holds up the seal, unless nobody was promised it.
      long end =
          Math.max(
              longest(Tail::intactEnd), Math.min(longest(Tail::endEntry), acknowledgedBound()));
      tails.forEach((replica, tail) -> {
        if (tail.intactEnd() >= end) {
          holders.add(replica);
        }
      });
      if (end == firstEntry || isSecure()) {
        return CompletableFuture.completedFuture(endAt(end));
      }
      // Acknowledged entries have had their quorum. One whole copy shows that they can be read.
      long neededFrom = holders.isEmpty() ? 0 : longest(Tail::acknowledgedEnd);
      CopyLog request =
          new CopyLog(
              open.lease(),
              firstEntry,
              end,
              Replicas.addresses(bestFirst()),
              true,
              null,
              neededFrom);
      List<CompletableFuture<?>> copies = new ArrayList<>();
      fences.forEach((replica, fence) -> {
        if (!holders.contains(replica)) {
          copies.add(fence.thenCompose(_ -> copyTo(replica, request)));
        }
      });
      Duration headStart = tails.size() > 1 ? HEAD_START : Duration.ZERO;
      spares.stream()
          .filter(spare -> !Replicas.coversHost(open.replicas(), spare.host()))
          .findFirst()
          .ifPresent(spare ->
              copies.add(
                  loop.sleep(headStart)
                      .thenCompose(_ ->
                          isSecure()
                              ? CompletableFuture.completedFuture(true)
                              : copyTo(spare, request))));
      return firstToSatisfy(copies, this::isSecure)
          .thenCompose(secure ->
              // Where no third disk can take the tail, two are as many as the cluster can write to.
              secure || holders.size() >= Quorum.of(open.replicas().size())
                  ? CompletableFuture.completedFuture(endAt(end))
                  : sealWithoutHolder(spares));
    }

    /**
     * The only holder of a tail may answer a fence and yet be unable to send entries. It then
     * counts as silent, which is safe because its answer might as well have been lost.
     */
    CompletableFuture<Segment> sealWithoutHolder(List<NodeIdentity> spares) {
      Seal others = new Seal(open, firstEntry);
      others.tails.putAll(tails);
      others.fences.putAll(fences);
      boolean anyLeftOut = others.tails.keySet().removeAll(holders);
      if (!anyLeftOut || !others.isVouchedFor()) {
        throw tooFew("hold");
      }
      return others.secureTail(spares);
    }

    CompletableFuture<Boolean> copyTo(NodeIdentity disk, CopyLog request) {
      return network
          .call(disk.address(), request.forDisk(disk), COPY_TIMEOUT)
          .whenComplete((_, failure) -> {
            if (failure != null) {
              failedCopies.add(
                  "; no copy on %s: %s"
                      .formatted(disk.name(), TallowException.unwrap(failure).getMessage()));
            }
          })
          .thenApply(_ -> holders.add(disk));
    }

    boolean isSecure() {
      return holders.size() >= open.syncsNeeded();
    }

    /** Readers ask in this order, so they meet a dead or stalled replica last. */
    List<NodeIdentity> bestFirst() {
      Set<NodeIdentity> replicas = new LinkedHashSet<>(holders);
      replicas.addAll(tails.keySet());
      replicas.addAll(open.replicas());
      return List.copyOf(replicas);
    }

    Segment endAt(long end) {
      return open.endingAt(end).withReplicas(bestFirst());
    }

    TallowException tooFew(String verb) {
      List<String> silent =
          open.replicas().stream()
              .filter(replica -> !tails.containsKey(replica))
              .map(NodeIdentity::name)
              .toList();
      return new TallowException(
          ErrorCode.UNAVAILABLE,
          "too few disk nodes %s the log of lease %d; no answer from %s%s"
              .formatted(verb, open.lease(), silent, String.join("", failedCopies)));
    }
  }

  /** Gives true once the condition holds after some call, or false when all are over. */
  private static CompletableFuture<Boolean> firstToSatisfy(
      List<? extends CompletableFuture<?>> calls, BooleanSupplier condition) {
    CompletableFuture<Boolean> satisfied = new CompletableFuture<>();
    CompletableFuture<?>[] checks =
        calls.stream()
            .map(
                call -> call.handle((_, _) -> condition.getAsBoolean() && satisfied.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(checks).thenRun(() -> satisfied.complete(false));
    return satisfied;
  }
}
