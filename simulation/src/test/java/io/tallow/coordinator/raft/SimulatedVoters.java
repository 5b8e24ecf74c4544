package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Three coordinators that poll each other, vote and append over the simulated links. All that
 * Tallow adds to Ratis is the real code, from {@link PeerLink} down.
 */
public final class SimulatedVoters {
  /** What outlasts a restart. */
  static final class Disk {
    final List<LogEntryProto> log = new ArrayList<>();
    long term;
    String votedFor;
  }

  /** Raft shares its node's address here, so that every fault of a machine strikes both. */
  private static final class SharedPort implements Network {
    final Network real;
    final boolean isRafts;
    final Map<Boolean, Handler> handlers;

    SharedPort(Network real, boolean isRafts, Map<Boolean, Handler> handlers) {
      this.real = real;
      this.isRafts = isRafts;
      this.handlers = handlers;
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
      return real.call(to, request, timeout);
    }

    @Override
    public Stamp stamp() {
      return real.stamp();
    }

    @Override
    public void serve(Handler handler) {
      handlers.put(isRafts, handler);
      if (handlers.size() == 2) {
        real.serve(request -> handlers.get(request instanceof RaftRequest).handle(request));
      }
    }
  }

  private final List<Peer> members;
  private final Consumer<byte[]> onCommit;
  private final Map<String, Disk> disks = new HashMap<>();
  private final Map<String, Network> ports = new HashMap<>();
  private final List<LogEntryProto> committed = new ArrayList<>();
  private final List<String> leaders = new ArrayList<>();

  /** {@code onCommit} hears each entry once, before any member has applied it. */
  public SimulatedVoters(List<Peer> members, Consumer<byte[]> onCommit) {
    this.members = members;
    this.onCommit = onCommit;
  }

  public boolean isMember(String name) {
    return members.stream().anyMatch(member -> member.name().equals(name));
  }

  /** Takes the network of a process that is starting, and returns the one for its node. */
  public Network share(String name, Network network) {
    Map<Boolean, Network.Handler> handlers = new HashMap<>();
    ports.put(name, new SharedPort(network, true, handlers));
    return new SharedPort(network, false, handlers);
  }

  public Consensus join(String name, Loop loop) {
    var config = new RaftConfig(name, members, Path.of(name), Integer.MAX_VALUE);
    return new ModelOfRatis(
        config, loop, ports.get(name), disks.computeIfAbsent(name, _ -> new Disk()), this);
  }

  /** The winner of each election so far. */
  public List<String> leaders() {
    return List.copyOf(leaders);
  }

  void elected(String name) {
    leaders.add(name);
  }

  void committed(LogEntryProto entry) {
    if (entry.getIndex() < committed.size()) {
      assertThat(entry.getTerm()).isEqualTo(committed.get((int) entry.getIndex()).getTerm());
      return;
    }
    committed.add(entry);
    var data = entry.getStateMachineLogEntry().getLogData();
    if (!data.isEmpty() && Entries.isForReplica(data)) {
      onCommit.accept(Entries.body(data));
    }
  }
}
