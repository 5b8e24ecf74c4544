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

  /** For objects that hold no rows, which count with two copies. */
  public ReplicatedObjects(Loop loop, Network network) {
    this(loop, network, () -> 2);
  }

  /** An object takes the place of log entries, so it needs as many copies as they did (S14). */
  public ReplicatedObjects(Loop loop, Network network, IntSupplier copiesNeeded) {
    this.copiesNeeded = copiesNeeded;
    this.network = network;
    this.reads = new HedgedReads(loop, network);
  }

  @Override
  public CompletableFuture<Done> put(
      Placement placement, long regionId, ObjectName name, byte[] bytes) {
    if (bytes.length > MAX_OBJECT_BYTES) {
      return CompletableFuture.failedFuture(
          new TallowException(
              ErrorCode.TOO_LARGE,
              "an object of " + bytes.length + " bytes is over the limit of " + MAX_OBJECT_BYTES));
    }
    return askQuorum(
        placement,
        copiesNeeded.getAsInt(),
        to -> new PutObject(regionId, name, bytes, to),
        "store an object");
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
    return askQuorum(
        placement, 2, _ -> new RetainObjects(regionId, retention), "delete old objects");
  }

  @Override
  public CompletableFuture<Done> link(
      Placement placement, long parentId, long childId, List<ObjectName> names) {
    List<Address> sources = Replicas.addresses(placement.disks());
    return askQuorum(
        placement,
        copiesNeeded.getAsInt(),
        to -> new LinkObjects(parentId, childId, List.copyOf(names), sources, to),
        "link objects");
  }

  private CompletableFuture<Done> askQuorum(
      Placement placement,
      int needed,
      Function<String, DiskRequest<Done>> requestFor,
      String what) {
    return Quorum.await(
        placement.disks().stream()
            .map(disk -> network.call(disk.address(), requestFor.apply(disk.name()), TIMEOUT))
            .toList(),
        Math.clamp(placement.disks().size(), 1, needed),
        what);
  }
}
