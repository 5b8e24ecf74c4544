package io.tallow.bench.coordinator;

import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Presence;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A node that talks to the coordinators over real sockets, as often as a real one, and holds no
 * data. It runs on its host's loop.
 */
abstract class StandIn {
  static final Duration CALL_LIMIT = Duration.ofSeconds(5);

  final NodeIdentity identity;
  final Loop loop;
  final Network network;
  final CoordinatorClient coordinator;
  final Presence presence;
  private volatile boolean powered = true;

  StandIn(NodeIdentity identity, NettyLoop loop, Loopback loopback) {
    this.identity = identity;
    this.loop = loop;
    network = loopback.networkOf(identity, loop);
    coordinator = new CoordinatorClient(loop, network, loopback.coordinators());
    presence = new Presence(loop, coordinator, this::state);
  }

  abstract void start();

  abstract Probe.Reply state();

  /** Gives the reply, or a future of it. */
  abstract Object answer(Request<?> request);

  /** Without power, its connections stay open and it answers nothing. */
  final void setPowered(boolean on) {
    powered = on;
  }

  final boolean isPowered() {
    return powered;
  }

  final CompletableFuture<?> handle(Request<?> request) {

    return request instanceof Probe probe
        ? presence.answer(probe).thenApply(StandIn::withOwnCores)
        : asFuture(answer(request));
  }

  private static CompletableFuture<?> asFuture(Object answer) {
    return answer instanceof CompletableFuture<?> later
        ? later
        : CompletableFuture.completedFuture(answer);
  }

  final <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
    return powered ? coordinator.call(request, CALL_LIMIT) : new CompletableFuture<>();
  }

  /** Asks until it is answered. */
  final <R> CompletableFuture<R> insist(CoordinatorRequest<R> request) {
    return ask(request)
        .exceptionallyCompose(
            _ -> loop.sleep(Duration.ofMillis(200)).thenCompose(_ -> insist(request)));
  }

  /** Runs a chore at a steady pace, starting at a random moment. */
  final void every(Duration period, Runnable chore) {
    repeat(Duration.ofNanos(loop.random().nextLong(period.toNanos())), period, chore);
  }

  private void repeat(Duration delay, Duration period, Runnable chore) {
    loop.schedule(
        delay,
        () -> {
          if (powered) {
            chore.run();
          }
          repeat(period, period, chore);
        });
  }

  final <R> CompletableFuture<R> unlessPowerIsLost(R reply) {
    return powered ? CompletableFuture.completedFuture(reply) : new CompletableFuture<>();
  }

  /** Hundreds share its loop, whose load would make the leader patient with them all. */
  private static Probe.Reply withOwnCores(Probe.Reply reply) {
    return reply.at(reply.wallNanos(), new Probe.Cores(10, 0, 10, 0));
  }
}
