package io.tallow.coordinator.node;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.wire.Address;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives its coordinator a snapshot and a leader, or none, and commits nothing. */
final class StillConsensus implements Consensus {
  private final byte[] snapshot;
  private final String leader;

  StillConsensus(byte[] snapshot, String leader) {
    this.snapshot = snapshot;
    this.leader = leader;
  }

  static byte[] snapshotOf(List<Change> changes) {
    var committed = new Committed();
    committed.apply(new Entry(Committed.FORMAT, 1, 1, changes, List.of()), _ -> {});
    return committed.snapshot().encode();
  }

  @Override
  public void start(Replica replica) {
    replica.restore(snapshot);
    replica.follow(leader);
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] entry) {
    return new CompletableFuture<>();
  }

  @Override
  public void handOver(String member) {}

  @Override
  public List<Member> members() {
    return List.of();
  }

  /** Each is on the machine of its name. */
  @Override
  public Optional<Address> addressOf(String member) {
    return Optional.of(new Address(member, 1));
  }

  @Override
  public void close() {}
}
