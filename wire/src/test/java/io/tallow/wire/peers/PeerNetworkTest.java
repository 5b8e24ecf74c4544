package io.tallow.wire.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private final World world = new World(1);
  private final Machine caller = world.machine("caller");
  private final Machine target = world.machine("target");
  private final Machine leader = world.machine("leader");
  private final Machine other = world.machine("other");
  private final List<Request<?>> handled = new ArrayList<>();
  private final StorageRequest.Written answer =
      new StorageRequest.Written(List.of(StorageRequest.Outcome.DONE));
  private Duration writeTime = Duration.ZERO;
  private Probe.Cores cores = Probe.Cores.UNKNOWN;
  private final Map<Machine, Loop> loops = new HashMap<>();
  private final PeerNetwork network = start(caller);
  private final Network fromLeader = start(leader);

  PeerNetworkTest() {
    start(target);
    start(other);
    complaints();
  }

  @Test
  void aCallWhoseReplyIsCutOffIsAnsweredThroughARelay() {
    world.links().cut(target.address(), caller.address());

    assertThat(world.await(repeatable())).isEqualTo(Done.DONE);
  }

  @Test
  void aWriteThatMayHaveArrivedIsNeverReportedAsUndelivered() {
    world.links().cut(target.address(), caller.address());
    var write = write(1);
    world.runUntil(() -> world.nanoTime() > Duration.ofMillis(350).toNanos(), LIMIT);
    target.kill();
    world.runUntil(write::isDone, LIMIT.multipliedBy(2));

    assertThat(handled).hasSize(1);
    assertThat(((CallFailure) TallowException.unwrap(write.exceptionNow())).mayBeDelivered())
        .isTrue();
  }

  @Test
  void aWriteIsNotCopiedOntoANewPath() {
    world.links().cut(target.address(), caller.address());
    var write = write(1);
    world.runFor(Duration.ofSeconds(1));

    assertThat(((CallFailure) write.exceptionNow()).kind()).isEqualTo(CallFailure.Kind.LOST);
    assertThat(handled).hasSize(1);
    assertThat(world.await(write(2)).outcomes()).containsExactly(StorageRequest.Outcome.DONE);
  }

  @Test
  void aCutIsReportedUntilItHealsAlthoughNoRequestCrossesIt() {
    world.links().cutBothWays(caller.address(), target.address());
    world.await(repeatable());
    world.runFor(Duration.ofMinutes(2));
    assertThat(complaints()).containsExactly(new Probe.Complaint(target.address(), true));

    world.links().heal();
    world.runFor(Duration.ofSeconds(1));
    assertThat(complaints()).isEmpty();
  }

  @Test
  void aRelayThatFallsSilentIsReplaced() {
    world.links().cutBothWays(caller.address(), target.address());
    other.pause();
    world.await(repeatable());
    other.resume();
    world.await(network.call(other.address(), new PeerRequest.Ping(), LIMIT));

    leader.pause();

    assertThat(world.await(repeatable())).isEqualTo(Done.DONE);
  }

  @Test
  void aPauseIsNeitherACutNorSlowness() {
    callAllFor(Duration.ofSeconds(7));
    target.pause();
    callAllFor(Duration.ofSeconds(2));
    target.resume();

    for (int i = 0; i < 70; i++) {
      callAllFor(Duration.ofMillis(100));
      assertThat(complaints()).isEmpty();
    }
  }

  @Test
  void aPeerIsSlowOnlyAgainstOthers() {
    Duration delay = Duration.ofMillis(90);
    world.links().impair(target.address(), caller.address(), delay, 0);
    callAllFor(Duration.ofSeconds(5));
    assertThat(complaints()).containsExactly(new Probe.Complaint(target.address(), false));

    world.links().impair(other.address(), caller.address(), delay, 0);
    callAllFor(Duration.ofSeconds(7));
    assertThat(complaints()).isEmpty();
  }

  @Test
  void aPeerThatTakesSecondsToAnswerIsSlowToo() {
    world.links().allowRelays(false);
    List.of(caller, other, leader)
        .forEach(
            to -> world.links().impair(target.address(), to.address(), Duration.ofMillis(1800), 0));
    callAllFor(Duration.ofSeconds(6));
    assertThat(complaints()).extracting(Probe.Complaint::peer).containsExactly(target.address());
  }

  @Test
  void aPeerThatIsLateOnlyWithItsWorkIsNotSlow() {
    writeTime = Duration.ofMillis(400);
    for (int i = 0; i < 100; i++) {
      write(i);
      callAllFor(Duration.ofMillis(100));
      assertThat(complaints()).isEmpty();
    }
  }

  @Test
  void aPeerThatIsLateOnEveryPathIsNotSoughtAgainAndAgain() {
    List.of(caller, other, leader)
        .forEach(
            to -> world.links().impair(target.address(), to.address(), Duration.ofMillis(600), 0));
    cores = new Probe.Cores(30, 40, 30, 10);
    probe();
    List<Request<?>> answered = new ArrayList<>();
    world.links().observeWith((_, request, _, _) -> answered.add(request));
    for (int i = 0; i < 50; i++) {
      world.await(repeatable());
    }

    assertThat(answered).filteredOn(PeerRequest.Relay.class::isInstance).hasSizeLessThan(25);
    assertThat(answered).filteredOn(PeerRequest.Ping.class::isInstance).hasSizeLessThan(50);
  }

  /** Each relay costs the late peer a handshake, and a thousand of those would keep it late. */
  @Test
  void manyCallersSeekALatePeerThroughTheSameFewRelays() {
    List<Machine> bystanders = machines("bystander", 300);
    bystanders.forEach(this::start);
    List<PeerNetwork> callers = machines("gateway", 20).stream().map(this::start).toList();
    Set<Address> relays = new HashSet<>();
    world
        .links()
        .tapWith((_, to, request) -> {
          if (request instanceof PeerRequest.Relay) {
            relays.add(to);
          }
        });

    target.pause();
    for (int second = 0; second < 30; second++) {
      for (PeerNetwork each : callers) {
        bystanders.forEach(to -> each.call(to.address(), new PeerRequest.Ping(), LIMIT));
        each.call(target.address(), new PeerRequest.Ping(), LIMIT);
      }
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(relays).hasSizeBetween(16, 32);
  }

  @Test
  void theSearchGoesOnToTheOnlyRelayThatReachesThePeer() {
    List<Machine> bystanders = machines("bystander", 10);
    for (Machine each : bystanders) {
      start(each);
      world.await(network.call(each.address(), new PeerRequest.Ping(), LIMIT));
    }
    bystanders.stream()
        .skip(1)
        .forEach(each -> world.links().cutBothWays(each.address(), target.address()));
    world.links().cutBothWays(leader.address(), target.address());
    world.links().cutBothWays(caller.address(), target.address());

    var call = repeatable();
    world.runFor(Duration.ofSeconds(1));

    assertThat(call).isCompletedWithValue(Done.DONE);
  }

  @Test
  void aDeadPeerIsDialledSeldomAndHeardAgainOnceItReturns() {
    List<Machine> machines = machines("gateway", 20);
    List<PeerNetwork> callers = machines.stream().map(this::start).toList();
    callers.forEach(each -> world.await(each.call(other.address(), new PeerRequest.Ping(), LIMIT)));
    List<Address> diallers = new ArrayList<>();
    world
        .links()
        .tapWith((from, to, _) -> {
          if (to.equals(target.address())) {
            diallers.add(from);
          }
        });

    target.kill();
    callers.forEach(each -> each.call(target.address(), new PeerRequest.Ping(), LIMIT));
    world.runFor(Duration.ofSeconds(1));

    assertThat(diallers).filteredOn(machines.getFirst().address()::equals).hasSizeBetween(2, 5);
    assertThat(callers).allMatch(each -> each.isSilent(target.address()));

    start(target);
    world.runFor(Duration.ofSeconds(1));

    assertThat(callers).noneMatch(each -> each.isSilent(target.address()));
  }

  @Test
  void aRelayRepeatsARefusalOnlyToPingsAndOnlyForATick() {
    var ping = new PeerRequest.Relay(target.address(), new PeerRequest.Ping(), 1000);
    var write = new PeerRequest.Relay(target.address(), writeOf(1), 1000);
    target.kill();
    world.await(network.call(other.address(), ping, LIMIT));
    start(target);

    assertThat(world.await(network.call(other.address(), ping, LIMIT)).failure())
        .isEqualTo(CallFailure.Kind.REFUSED);
    assertThat(world.await(network.call(other.address(), write, LIMIT)).failure()).isNull();
    world.runFor(Loop.TICK);
    assertThat(world.await(network.call(other.address(), ping, LIMIT)).failure()).isNull();
  }

  @Test
  void aNodeThatIsShortOfCoresDoesNotExamineItsPeers() {
    writeTime = Duration.ofMillis(80);
    cores = new Probe.Cores(30, 40, 30, 10);
    probe();
    int[] pings = countPings();
    for (int i = 0; i < 50; i++) {
      world.await(write(i));
    }

    assertThat(pings[0]).isZero();
  }

  @Test
  void aPulseIsHeardOnlyWhileTheLoopIsStuck() {
    Environment own = world.machine("second thread").boot();
    var self = new NodeIdentity("caller", Role.STORAGE, "h", caller.address(), 7);
    new Pulse(network, own.loop(), own.network(), self, List.of(leader.address())).start();
    world.runFor(LIMIT);
    assertThat(handled).isEmpty();
    assertThat(probe().busy()).isFalse();

    caller.pause();
    world.runFor(Duration.ofMillis(250));
    caller.resume();

    assertThat(handled).containsOnly(new CoordinatorRequest.Busy("caller", 7));
    assertThat(probe().busy()).isTrue();
  }

  @Test
  void aPulseReachesALeaderThatTheStuckLoopHasYetToHearOf() {
    Environment own = world.machine("second thread").boot();
    var self = new NodeIdentity("caller", Role.STORAGE, "h", caller.address(), 7);
    var coordinators = List.of(leader.address(), other.address());
    new Pulse(network, own.loop(), own.network(), self, coordinators).start();

    leader.losePower();
    caller.pause();
    world.runFor(Duration.ofMillis(400));

    assertThat(handled).containsOnly(new CoordinatorRequest.Busy("caller", 7));
  }

  @Test
  void aPulseConnectsBeforeItHasAnythingToReport() {
    Set<Address> connected = startAPulse();

    world.runFor(Duration.ofMillis(200));
    assertThat(connected).containsOnly(leader.address());
    world.runFor(Duration.ofSeconds(10));
    assertThat(connected).containsOnly(leader.address(), other.address());
  }

  @Test
  void amongManyAPulseConnectsOnlyWhileThereIsALeaderAndSlowly() {
    var hold = Duration.ofMillis(100);
    var probe =
        new Probe(leader.address(), 100, 0, 0, 0, Probe.Advice.NONE, 6, null, target.address());
    world.await(fromLeader.call(caller.address(), probe, LIMIT));
    Set<Address> connected = startAPulse();
    world.runFor(hold.multipliedBy(2));
    connected.clear();

    world.runFor(Duration.ofSeconds(60));
    assertThat(connected).isEmpty();
    for (int second = 0; second < 65; second++) {
      for (int i = 0; i < 10; i++) {
        world.await(fromLeader.call(caller.address(), probe, LIMIT));
        world.runFor(hold);
      }
      assertThat(connected).hasSizeLessThanOrEqualTo(second < 20 ? 0 : 2);
    }
    assertThat(connected).hasSize(2);
  }

  /** Returns the coordinators that it has connected to. */
  private Set<Address> startAPulse() {
    Set<Address> connected = new HashSet<>();
    Network recording =
        new Network() {
          @Override
          public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
            return new CompletableFuture<>();
          }

          @Override
          public Stamp stamp() {
            return new Stamp();
          }

          @Override
          public void serve(Handler handler) {}

          @Override
          public void connect(Address to) {
            connected.add(to);
          }
        };
    var self = new NodeIdentity("caller", Role.STORAGE, "h", caller.address(), 7);
    var coordinators = List.of(other.address(), leader.address());
    new Pulse(network, world.machine("second thread").boot().loop(), recording, self, coordinators)
        .start();

    return connected;
  }

  private List<Machine> machines(String kind, int count) {
    return IntStream.range(0, count).mapToObj(i -> world.machine(kind + i)).toList();
  }

  private int[] countPings() {
    int[] pings = {0};
    world
        .links()
        .observeWith((_, request, _, _) -> pings[0] += request instanceof PeerRequest.Ping ? 1 : 0);
    return pings;
  }

  private PeerNetwork start(Machine machine) {
    Environment environment = machine.boot();
    loops.put(machine, environment.loop());
    var peers = new PeerNetwork(environment.loop(), environment.network(), Role.STORAGE);
    peers.serve(request -> {
      if (request instanceof Probe) {
        return CompletableFuture.completedFuture(
            new Probe.Reply(0, 0, true, List.of()).at(0, cores));
      }
      handled.add(request);
      return request instanceof StorageRequest.Write
          ? environment.loop().sleep(writeTime).thenApply(_ -> answer)
          : CompletableFuture.completedFuture(Done.DONE);
    });
    return peers;
  }

  private CompletableFuture<StorageRequest.Written> write(int value) {
    return network.call(target.address(), writeOf(value), LIMIT);
  }

  private CompletableFuture<Done> repeatable() {
    return network.call(target.address(), new GatewayRequest.Greet(caller.address()), LIMIT);
  }

  private static StorageRequest.Write writeOf(int value) {
    var target = new StorageRequest.Target(1, 1, 1, 1);
    return new StorageRequest.Write(
        List.of(new StorageRequest.Batch(target, new byte[] {(byte) value})));
  }

  private void callAllFor(Duration time) {
    for (long passed = 0; passed < time.toMillis(); passed += 20) {
      for (Machine machine : List.of(target, other, leader)) {
        network.call(machine.address(), new PeerRequest.Ping(), LIMIT);
      }
      world.runFor(Duration.ofMillis(20));
    }
  }

  private List<Probe.Complaint> complaints() {
    return probe().complaints();
  }

  private Probe.Reply probe() {
    var probe = new Probe(leader.address(), 0, 0, 0, 0);
    return world.await(fromLeader.call(caller.address(), probe, LIMIT));
  }
}
