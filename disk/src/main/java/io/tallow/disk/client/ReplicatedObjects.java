package io.tallow.disk.client;

import io.tallow.disk.ObjectStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.DiskRequest.LinkObjects;
import io.tallow.wire.DiskRequest.PutObject;
import io.tallow.wire.DiskRequest.RetainObjects;
import io.tallow.wire.DiskRequest.Retention;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Objects on a region's disk nodes. A replica that misses a write fetches it from its peers. */
public final class ReplicatedObjects implements ObjectStore {
  /** An object travels in one message. */
  public static final int MAX_OBJECT_BYTES = 64 << 20;

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Network network;
  private final HedgedReads reads;

  private final IntSupplier copiesNeeded;
  private final Storing storing;

  /** Says when a new object counts, given the calls that store it and their quorum. */
  private interface Storing {
    Storing BY_QUORUM_ALONE = (_, _, quorum) -> quorum;

    CompletableFuture<Done> follow(
        Placement placement, List<CompletableFuture<Done>> calls, CompletableFuture<Done> quorum);
  }

  /** For objects that hold no rows, which count with two copies. */
  public ReplicatedObjects(Loop loop, Network network) {
    this(loop, network, () -> 2, Storing.BY_QUORUM_ALONE);
  }

  /** An object takes the place of log entries, so it needs as many copies as they did (S14). */
  public ReplicatedObjects(
      Loop loop, Network network, QuorumLog log, CoordinatorClient coordinator) {
    this(
        loop,
        network,
        log::syncsNeeded,
        new MissedObjects(loop, coordinator, log::notesMisses)::follow);
  }

  private ReplicatedObjects(Loop loop, Network network, IntSupplier copiesNeeded, Storing storing) {
    this.storing = storing;
    this.copiesNeeded = copiesNeeded;
    this.network = network;
    this.reads = new HedgedReads(loop, network);
  }

  @Override
  public CompletableFuture<Done> put(
      Placement placement, long regionId, ObjectName name, byte[] bytes) {
    return put(placement, regionId, name, bytes, false);
  }

  @Override
  public CompletableFuture<Done> putToFreeRoom(
      Placement placement, long regionId, ObjectName name, byte[] bytes) {
    return put(placement, regionId, name, bytes, true);
  }

  private CompletableFuture<Done> put(
      Placement placement, long regionId, ObjectName name, byte[] bytes, boolean freesRoom) {
    if (bytes.length > MAX_OBJECT_BYTES) {
      return CompletableFuture.failedFuture(
          new TallowException(
              ErrorCode.TOO_LARGE,
              "an object of " + bytes.length + " bytes is over the limit of " + MAX_OBJECT_BYTES));
    }
    return store(
        placement, to -> new PutObject(regionId, name, bytes, to, freesRoom), "store an object");
  }

  @Override
  public CompletableFuture<byte[]> get(
      Placement placement, long regionId, ObjectName name, int offset, int length) {
    List<Address> sources = new ArrayList<>(Replicas.addresses(placement.disks()));
    // Regions spread over the replicas, and each keeps to the one that has it cached.
    List<Address> regular = Placement.regular(sources);
    Collections.rotate(regular, (int) (regionId % regular.size()));
    return reads.read(sources, new GetObject(regionId, name, offset, length), TIMEOUT);
  }

  @Override
  public CompletableFuture<Done> retain(
      Placement placement, long regionId, List<ObjectName> live, ObjectName bound) {
    Retention retention = new Retention(List.copyOf(live), bound);
    return awaitQuorum(
        askAll(placement, _ -> new RetainObjects(regionId, retention)), 2, "delete old objects");
  }

  @Override
  public CompletableFuture<Done> link(
      Placement placement, long parentId, long childId, List<ObjectName> names) {
    List<Address> sources = Replicas.addresses(placement.disks());
    return store(
        placement,
        to -> new LinkObjects(parentId, childId, List.copyOf(names), sources, to),
        "link objects");
  }

  private CompletableFuture<Done> store(
      Placement placement, Function<String, DiskRequest<Done>> requestFor, String what) {
    List<CompletableFuture<Done>> calls = askAll(placement, requestFor);
    return storing.follow(placement, calls, awaitQuorum(calls, copiesNeeded.getAsInt(), what));
  }

  private List<CompletableFuture<Done>> askAll(
      Placement placement, Function<String, DiskRequest<Done>> requestFor) {
    return placement.disks().stream()
        .map(disk -> network.call(disk.address(), requestFor.apply(disk.name()), TIMEOUT))
        .toList();
  }

  private static CompletableFuture<Done> awaitQuorum(
      List<CompletableFuture<Done>> calls, int needed, String what) {
    return Quorum.await(calls, Math.clamp(calls.size(), 1, needed), what);
  }
}
