package io.tallow.coordinator.node;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.Codec;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Presence;
import io.tallow.wire.runtime.Environment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The fourth Raft voter (S15). It may be the only survivor with the latest entries, so it keeps the
 * whole log and makes snapshots. It runs no procedures and serves no other node.
 */
public final class ArbiterNode implements Replica {
  private final Environment environment;
  private final NodeIdentity self;
  private final Consensus consensus;
  private final Presence presence;
  private Committed committed = new Committed();

  public ArbiterNode(
      Environment environment, NodeIdentity self, List<Address> coordinators, Consensus consensus) {
    this.environment = environment;
    this.self = self;
    this.consensus = consensus;
    var leader = new CoordinatorClient(environment.loop(), environment.network(), coordinators);
    presence =
        new Presence(
            environment.loop(), leader, () -> new Probe.Reply(self.bootId(), 0, true, List.of()));
  }

  /** Call it on the loop. */
  public void start() {
    environment.network().serve(this::handle);
    consensus.start(this);
    presence.register(self);
  }

  @Override
  public void apply(byte[] entry) {
    committed.apply(Codec.decode(entry, Entry.class), _ -> {});
    committed.requireSpokenBy(VersionRange.OF_THIS_BUILD);
  }

  @Override
  public Supplier<byte[]> snapshot() {
    return committed.snapshot()::encode;
  }

  @Override
  public void restore(byte[] snapshot) {
    committed = new Committed(Committed.Snapshot.decode(snapshot));
    committed.requireSpokenBy(VersionRange.OF_THIS_BUILD);
  }

  /** The consensus itself brings a coordinator up to date and hands over to it. */
  @Override
  public void lead(long term) {}

  @Override
  public void follow(@Nullable String leader) {}

  /** Four voters make no pacts. */
  @Override
  public Witnesses witnesses() {
    return new Witnesses(List.of(), Set.of());
  }

  private CompletableFuture<?> handle(Request<?> request) {
    return switch (request) {
      case Probe probe -> presence.answer(probe);
      case PeerRequest.Identify _ -> presence.identify();
      default ->
          CompletableFuture.failedFuture(
              new TallowException(ErrorCode.NOT_LEADER, "the arbiter is not a coordinator"));
    };
  }
}
