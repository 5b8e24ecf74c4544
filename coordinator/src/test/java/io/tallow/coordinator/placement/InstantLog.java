package io.tallow.coordinator.placement;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.wire.Codec;
import io.tallow.wire.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A log that commits whatever its one leader proposes, at once and only in memory. */
record InstantLog(Loop loop, Committed committed, Supplier<Leader> leader) implements Consensus {
  @Override
  public CompletableFuture<Void> propose(long term, byte[] bytes) {
    return CompletableFuture.runAsync(
        () -> {
          Entry entry = Codec.decode(bytes, Entry.class);
          if (committed.apply(entry, leader.get()::touched)) {
            leader.get().applied(entry);
          }
        },
        loop);
  }

  @Override
  public List<Member> members() {
    return List.of();
  }

  @Override
  public void start(Replica replica) {}

  @Override
  public void handOver(String member) {}

  @Override
  public void close() {}
}
