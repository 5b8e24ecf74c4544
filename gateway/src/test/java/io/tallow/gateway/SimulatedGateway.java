package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.ingest.LineEncoder;
import io.tallow.gateway.ingest.WriteOutcome;
import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Database;
import io.tallow.model.TallowException;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.fair.Job;
import io.tallow.wire.peers.PeerNetwork;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The real router and writer under a simulated clock, with one region's owner and a spare node. */
public final class SimulatedGateway {
  public final World world = new World(1);
  public final Machine gatewayMachine = world.machine("gateway");
  public final Machine coordinatorMachine = world.machine("coordinator");
  public final Machine ownerMachine = world.machine("owner");
  public final NodeIdentity spareNode = identity("spare", Role.STORAGE);
  public final StandInStorage owner = new StandInStorage(ownerMachine.boot().network());
  public final StandInStorage spare = new StandInStorage(world.machine("spare").boot().network());
  public final StandInCoordinator coordinator;
  public final Router router;
  public final Writer writer;
  private final Environment coordinatorSide = coordinatorMachine.boot();

  public SimulatedGateway() {
    coordinator =
        new StandInCoordinator(
            coordinatorSide.loop(),
            coordinatorSide.network(),
            List.of(identity("owner", Role.STORAGE)));

    coordinator.addDatabase("north", Database.Options.DEFAULT);
    Environment own = gatewayMachine.boot();
    router =
        new Router(
            own.loop(),
            new PeerNetwork(own.loop(), own.network(), Role.GATEWAY),
            identity("gateway", Role.GATEWAY),
            List.of(coordinatorMachine.address()));
    writer = new Writer(router, new Door(own.loop(), 2), 64 << 20);
    world.await(router.start());
  }

  private NodeIdentity identity(String name, Role role) {
    return new NodeIdentity(name, role, name, world.machine(name).address(), 1);
  }

  public CompletableFuture<WriteOutcome> send(String database, String lines) {
    return send(Job.unmetered(router.loop(), database), lines);
  }

  public CompletableFuture<WriteOutcome> send(Job job, String lines) {
    var rows = LineEncoder.of(Body.copyOf(lines.getBytes(UTF_8)), Precision.NANOSECONDS);
    return writer.write(job, job.tenant(), rows, router.loop());
  }

  public WriteOutcome write(String lines) {
    return world.await(send("north", lines));
  }

  /** Waits for a failure, which must come within the four seconds that clients are promised. */
  public TallowException failureOf(CompletableFuture<?> request) {
    assertThat(world.runUntil(request::isDone, Duration.ofSeconds(4))).isTrue();
    return TallowException.of(request.exceptionNow());
  }

  /** Probes the gateway as the leader does, with the leader's time. */
  public Probe.Reply probe() {
    var probe =
        new Probe(coordinatorMachine.address(), 0, 0, 0, coordinatorSide.loop().wallNanos());
    return world.await(
        coordinatorSide.network().call(gatewayMachine.address(), probe, Duration.ofSeconds(1)));
  }
}
