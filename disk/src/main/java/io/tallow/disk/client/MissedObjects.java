package io.tallow.disk.client;

import io.tallow.wire.CoordinatorRequest.NoteMissedCopies;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Tells the leader which of a region's regular disks have not confirmed an object, before that
 * object counts as stored (S14). The leader then shows those disks as catching up until they have
 * compared their folders again. Otherwise a cluster could look healthy while objects had two
 * copies.
 *
 * <p>It also names the disks that keep an object from its quorum, since they may answer every
 * probe.
 */
final class MissedObjects {
  /** A disk that answers this soon after the quorum has missed nothing. */
  private static final Duration GRACE = Duration.ofMillis(250);

  private static final Duration REPORT_LIMIT = Duration.ofSeconds(5);

  /** A disk that is this far behind the first to confirm holds the object up. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final BooleanSupplier isWanted;

  /** The disks that were late last time. Nothing waits for them until they are prompt again. */
  private final Set<String> late = new HashSet<>();

  /** A cluster that is content with two copies wants no reports, and no wait for a third disk. */
  MissedObjects(Loop loop, CoordinatorClient coordinator, BooleanSupplier isWanted) {
    this.isWanted = isWanted;
    this.loop = loop;
    this.coordinator = coordinator;
  }

  /** Completes when the object counts. The calls are in the order of the placement's disks. */
  CompletableFuture<Done> follow(
      Placement placement, List<CompletableFuture<Done>> calls, CompletableFuture<Done> quorum) {
    if (isWanted.getAsBoolean()) {
      // Unless some disk confirms, the fault is more likely this node's.
      Quorum.await(calls, 1, "confirm").thenRun(() -> watch(placement, calls, quorum));
    }
    return quorum.thenCompose(_ -> isWanted.getAsBoolean() ? report(placement, calls) : quorum);
  }

  private void watch(
      Placement placement, List<CompletableFuture<Done>> calls, CompletableFuture<Done> quorum) {
    Runnable complain = () -> note(unconfirmed(placement.disks(), calls), true);
    Loop.Timer timer = loop.schedule(PATIENCE, complain);
    quorum.whenComplete((_, failure) -> {
      timer.cancel();
      if (failure != null) {
        // One refusal ends the wait for a quorum before the sound disks have answered.
        loop.schedule(PATIENCE, complain);
      }
    });
  }

  private CompletableFuture<Done> report(Placement placement, List<CompletableFuture<Done>> calls) {
    List<String> disks =
        Placement.regular(placement.disks()).stream().map(NodeIdentity::name).toList();
    return CompletableFuture.allOf(
            IntStream.range(0, disks.size())
                .mapToObj(i -> awaitBriefly(disks.get(i), calls.get(i)))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> note(unconfirmed(Placement.regular(placement.disks()), calls), false));
  }

  private static List<String> unconfirmed(
      List<NodeIdentity> disks, List<CompletableFuture<Done>> calls) {
    return IntStream.range(0, disks.size())
        .filter(i -> calls.get(i).state() != Future.State.SUCCESS)
        .mapToObj(i -> disks.get(i).name())
        .toList();
  }

  private CompletableFuture<Done> note(List<String> disks, boolean holdUp) {
    return disks.isEmpty()
        ? CompletableFuture.completedFuture(Done.DONE)
        : coordinator.call(new NoteMissedCopies(disks, holdUp), REPORT_LIMIT);
  }

  private CompletableFuture<?> awaitBriefly(String disk, CompletableFuture<Done> call) {
    if (call.isDone()) {
      late.remove(disk);
      return CompletableFuture.completedFuture(Done.DONE);
    }
    boolean wasLate = late.contains(disk);
    CompletableFuture<?> judged =
        CompletableFuture.anyOf(call, loop.sleep(GRACE))
            .handle((_, _) -> call.isDone() ? late.remove(disk) : late.add(disk));
    return wasLate ? CompletableFuture.completedFuture(Done.DONE) : judged;
  }
}
