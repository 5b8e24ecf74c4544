package io.tallow.storage.drill;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Disks and a coordinator that agree to everything, around one real storage node. Messages are
 * encoded and decoded, but none leaves the process.
 */
final class PaperCluster implements Network {
  static final long LEASE = 1;
  static final NodeIdentity NODE = identity(Role.STORAGE, 0);
  static final Placement DISKS =
      new Placement(
          1, List.of(identity(Role.DISK, 1), identity(Role.DISK, 2), identity(Role.DISK, 3)));

  private final Loop loop;
  private final byte[] logged;
  private final Map<Stored, byte[]> objects = new HashMap<>();
  private final Map<Long, ObjectName> manifests = new HashMap<>();
  private Handler node = _ -> new CompletableFuture<>();

  private record Stored(long regionId, ObjectName name) {}

  /** Takes the batch that every stretch of log holds. */
  PaperCluster(Loop loop, byte[] logged) {
    this.loop = loop;
    this.logged = logged;
  }

  static NodeIdentity identity(Role role, int host) {
    return new NodeIdentity(role + "-" + host, role, "host-" + host, new Address("paper", host), 1);
  }

  @Nullable ObjectName manifestOf(long regionId) {
    return manifests.get(regionId);
  }

  @Override
  public void serve(Handler handler) {
    node = handler;
  }

  @Override
  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    return CompletableFuture.supplyAsync(
            () -> (Request<?>) copy(Layout.of(Request.class), request), loop)
        .thenCompose(sent ->
            to.equals(NODE.address())
                ? node.handle(sent).thenApply(Object.class::cast)
                : completedFuture(answer(sent)))
        .thenApply(reply -> (R) copy(Replies.to(request.getClass()), reply));
  }

  private static Object copy(Layout layout, Object message) {
    var sent = new ByteArrayOutputStream();
    layout.encode(message).copyTo(sent::write);
    byte[] bytes = sent.toByteArray();
    return layout.decode((offset, length) -> Arrays.copyOfRange(bytes, offset, offset + length));
  }

  private Object answer(Request<?> request) {
    return switch (request) {
      case CoordinatorRequest.AcquireLease _ -> new CoordinatorRequest.Lease(LEASE, 1);
      case CoordinatorRequest.ChooseDisks _ ->
          new CoordinatorRequest.Disks(DISKS.disks(), DISKS.disks().size());
      case CoordinatorRequest.RollSegment _ -> new CoordinatorRequest.Rolled(true);
      case CoordinatorRequest.BeginRewrite _ -> new CoordinatorRequest.Permit(true);
      case CoordinatorRequest.CommitManifest commit -> {
        manifests.put(commit.regionId(), commit.manifest());
        yield new CoordinatorRequest.Committed(true, DISKS, false);
      }
      case CoordinatorRequest.CheckVersions check ->
          new CoordinatorRequest.Versions(
              check.known().stream().map(CoordinatorRequest.TableVersion::tableId).toList(),
              List.of());
      case DiskRequest.AppendEntries _, DiskRequest.ConfirmOpen _ -> DiskRequest.Verdict.ACCEPTED;
      case DiskRequest.ReadRecords read ->
          new DiskRequest.Page(List.of(logged), new long[] {read.firstEntry()}, read.endEntry());
      case DiskRequest.PutObject put -> {
        objects.put(new Stored(put.regionId(), put.name()), put.bytes());
        yield Done.DONE;
      }
      case DiskRequest.GetObject get -> {
        byte[] object = Objects.requireNonNull(objects.get(new Stored(get.regionId(), get.name())));
        yield Arrays.copyOfRange(
            object, get.offset(), get.length() < 0 ? object.length : get.offset() + get.length());
      }
      case CoordinatorRequest.TrimLog _, DiskRequest.RetainObjects _ -> Done.DONE;
      default -> throw new TallowException(ErrorCode.UNAVAILABLE, "this node is not real");
    };
  }
}
