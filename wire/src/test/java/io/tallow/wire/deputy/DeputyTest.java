package io.tallow.wire.deputy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.CheckVersions;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.CoordinatorRequest.Gathered;
import io.tallow.wire.CoordinatorRequest.TableVersion;
import io.tallow.wire.CoordinatorRequest.TrimLog;
import io.tallow.wire.CoordinatorRequest.Versions;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.Done;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.node.CatalogReader;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Gathering;
import io.tallow.wire.node.Presence;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nodes, a deputy and a made-up leader. */
class DeputyTest {
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final CheckVersions CHECK = new CheckVersions(List.of(new TableVersion(7, 1)));

  private final World world = new World(1);
  private final Machine leader = world.machine("leader");
  private final Machine deputy = world.machine("deputy");
  private final Environment leaders = leader.boot();
  private final List<Request<?>> leadersCalls = new ArrayList<>();
  private Address named = deputy.address();
  private Duration leadersDelay = Duration.ZERO;
  private boolean isCurrent = true;
  private long index = 10;
  private boolean answersInPages;

  DeputyTest() {
    leaders
        .network()
        .serve(request -> {
          leadersCalls.add(request);
          CompletableFuture<?> reply =
              request instanceof Gathered gathered
                  ? Gathering.answerAll(gathered, this::lead)
                  : lead(request);
          return leaders.loop().sleep(leadersDelay).thenCompose(_ -> reply);
        });
    Environment own = deputy.boot();
    var service = new Deputy(own.loop(), own.network(), clientOn(own));
    own.network().serve(request -> service.handle((DeputyRequest<?>) request));
  }

  private CompletableFuture<?> lead(Request<?> request) {
    return switch (request) {
      case TrimLog trim when trim.lease() < 0 ->
          throw new TallowException(ErrorCode.OVERLOADED, "too many");
      case CheckVersions _ ->
          completedFuture(new Versions(isCurrent ? List.of(7L) : List.of(), List.of()));
      case FetchCatalog fetch -> news(fetch, world.nanoTime());
      default -> completedFuture(Done.DONE);
    };
  }

  /** Entry n removes the id n. */
  private CompletableFuture<CatalogDelta> news(FetchCatalog fetch, long since) {
    if (fetch.sinceIndex() >= index && world.nanoTime() - since < fetch.waitMillis() * 1_000_000L) {
      return leaders.loop().sleep(Duration.ofMillis(1)).thenCompose(_ -> news(fetch, since));
    }
    CatalogDelta delta = CatalogDelta.toFill(index, false, 6, 0, null);
    LongStream.rangeClosed(fetch.sinceIndex() + 1, index).forEach(delta.removed()::add);
    return completedFuture(answersInPages ? delta.as(new CatalogDelta.Page(1, 0, 1)) : delta);
  }

  private CoordinatorClient clientOn(Environment node) {
    return new CoordinatorClient(node.loop(), node.network(), List.of(leader.address()));
  }

  private final class Node {
    final Environment environment;
    final CoordinatorClient client;
    final List<Long> removed = new ArrayList<>();
    long reached;

    Node(String name) {
      environment = world.machine(name).boot();
      client = clientOn(environment);
      probe(new Presence(environment.loop(), client, () -> new Probe.Reply(1, 0, true, List.of())));
    }

    void probe(Presence presence) {
      presence.answer(new Probe(leader.address(), 0, 0, 0, 0, Probe.Advice.NONE, 6, null, named));
      environment.loop().schedule(Duration.ofMillis(100), () -> probe(presence));
    }

    <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
      return client.call(request, LIMIT);
    }

    Node follow(long since) {
      reached = since;
      CatalogReader.WHOLE
          .read(new FetchCatalog(since, false, 500), client, LIMIT)
          .thenAccept(delta -> {
            delta.removed().stream().filter(id -> id > since).forEach(removed::add);
            follow(delta.index());
          });
      return this;
    }
  }

  private List<Node> nodes(int count) {
    return IntStream.range(0, count).mapToObj(i -> new Node("node" + i)).toList();
  }

  private Duration timeOf(CompletableFuture<?> call) {
    long start = world.nanoTime();
    world.await(call);
    return Duration.ofNanos(world.nanoTime() - start);
  }

  private void commitEvery20Millis(int entries) {
    for (int i = 0; i < entries; i++) {
      index++;
      world.runFor(Duration.ofMillis(20));
    }
  }

  @Test
  void unhurriedRequestsReachTheLeaderInAtMostFourCallsASecond() {
    List<CompletableFuture<Done>> replies = new ArrayList<>();
    for (Node node : nodes(100)) {
      replies.add(node.ask(new TrimLog(replies.size(), 1)));
      world.runFor(Duration.ofMillis(10));
    }
    world.runFor(Duration.ofMillis(300));

    assertThat(replies).allMatch(reply -> reply.getNow(null) != null);
    assertThat(leadersCalls).hasSize(5).allMatch(Gathered.class::isInstance);
  }

  @Test
  void oneRequestsErrorIsNoOthers() {
    Node node = new Node("node");
    world.await(node.ask(new TrimLog(1, 1)));
    var refused = node.ask(new TrimLog(-1, 1));
    var sound = node.ask(new TrimLog(1, 2));

    assertThatThrownBy(() -> world.await(refused)).hasRootCauseMessage("too many");
    assertThat(world.await(sound)).isEqualTo(Done.DONE);
    assertThat(leadersCalls).hasSize(2);
  }

  /** S6. */
  @Test
  void aCheckSharesOnlyACallThatHasYetToLeave() {
    leadersDelay = Duration.ofMillis(200);
    List<Node> nodes = nodes(4);
    var early = nodes.getFirst().ask(CHECK);
    world.runUntil(() -> !leadersCalls.isEmpty(), LIMIT);
    isCurrent = false;
    var late = nodes.stream().skip(1).map(node -> node.ask(CHECK)).toList();

    assertThat(world.await(early).unchanged()).containsExactly(7L);
    assertThat(late).allMatch(check -> world.await(check).unchanged().isEmpty());
    assertThat(leadersCalls)
        .containsExactly(new Gathered(List.of(CHECK)), new Gathered(List.of(CHECK)));
  }

  @Test
  void aKilledDeputyCostsNoWait() {
    Node node = new Node("node");
    deputy.kill();

    assertThat(timeOf(node.ask(CHECK))).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void aRequestGoesDirectlyOnceItsDeputyIsReplaced() {
    Node node = new Node("node");
    deputy.pause();
    var reply = node.ask(CHECK);
    named = world.machine("next").address();

    assertThat(timeOf(reply)).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void aDeputyThatCannotReachTheLeaderDelaysOneRequestAndIsThenAvoided() {
    Node node = new Node("node");
    world.links().cut(deputy.address(), leader.address());

    assertThat(timeOf(node.ask(CHECK))).isLessThan(LIMIT.dividedBy(2).plusMillis(50));
    assertThat(timeOf(node.ask(CHECK))).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void aSlowLeaderDoesNotMakeANodeAvoidItsDeputy() {
    Node node = new Node("node");
    leadersDelay = Duration.ofMillis(1200);
    world.await(node.ask(CHECK));
    leadersDelay = Duration.ZERO;
    world.runFor(Duration.ofMillis(1100));
    leadersCalls.clear();

    world.await(node.ask(CHECK));

    assertThat(leadersCalls).containsExactly(new Gathered(List.of(CHECK)));
  }

  @Test
  void aLeaderThatIsBehindGetsNoDirectCallsForWhatCanWait() {
    leadersDelay = Duration.ofSeconds(4);
    nodes(20).forEach(node -> node.client.call(new TrimLog(1, 1), Duration.ofSeconds(5)));

    world.runFor(Duration.ofSeconds(6));

    assertThat(leadersCalls).isNotEmpty().allMatch(Gathered.class::isInstance);
  }

  @Test
  void whatCanWaitGoesAroundADeputyThatKeepsFailing() {
    Node node = new Node("node");
    world.links().cut(deputy.address(), leader.address());

    for (int i = 0; i < 7; i++) {
      node.ask(new TrimLog(1, i));
      world.runFor(LIMIT);
    }

    assertThat(world.await(node.ask(new TrimLog(1, 7)))).isEqualTo(Done.DONE);
  }

  @Test
  void gatewaysThatBeginAnywhereMissNothingAndEndUpOnOnePoll() {
    List<Node> gateways = nodes(10);
    for (int i = 0; i < gateways.size(); i++) {
      gateways.get(i).follow(1 + (i + 5) % 10);
    }
    commitEvery20Millis(50);
    leadersCalls.clear();
    commitEvery20Millis(50);

    assertThat(leadersCalls).hasSizeBetween(49, 51);
    for (int i = 0; i < gateways.size(); i++) {
      assertThat(gateways.get(i).removed)
          .isEqualTo(LongStream.rangeClosed(2 + (i + 5) % 10, index).boxed().toList());
    }
  }

  @Test
  void aGatewayThatHasStalledForLongCatchesUpAtTheLeader() {
    List<Node> gateways = nodes(2);
    gateways.forEach(gateway -> gateway.follow(index));
    world.machine("node0").pause();
    commitEvery20Millis(50);
    world.machine("node0").resume();
    world.runFor(Duration.ofMillis(50));

    assertThat(gateways.getFirst().removed).hasSize(50).isEqualTo(gateways.getLast().removed);
  }

  @Test
  void anAnswerInPagesComesFromTheLeader() {
    Node gateway = new Node("gateway").follow(index);
    world.runFor(Duration.ofMillis(100));
    answersInPages = true;
    commitEvery20Millis(1);
    answersInPages = false;
    commitEvery20Millis(2);

    assertThat(gateway.removed).containsExactly(11L, 12L, 13L);
  }

  /** The failover of that host's regions is news after about half a second. */
  @Test
  void aGatewayLeavesASilentDeputyBeforeTheLeaderWould() {
    Node gateway = new Node("gateway").follow(index);
    commitEvery20Millis(3);
    deputy.pause();
    index++;

    assertThat(world.runUntil(() -> gateway.reached == index, Duration.ofMillis(400))).isTrue();
    commitEvery20Millis(1);
    assertThat(gateway.reached).isEqualTo(index);
  }

  @Test
  void aDeputyThatHearsNoNewsDoesNotKeepItFromItsGateways() {
    Node gateway = new Node("gateway").follow(index);
    commitEvery20Millis(3);
    world.links().cut(leader.address(), deputy.address());
    index++;

    assertThat(world.runUntil(() -> gateway.reached == index, Duration.ofMillis(1600))).isTrue();
  }

  @Test
  void aDeputyWithoutGatewaysStopsPolling() {
    new Node("gateway").follow(index);
    commitEvery20Millis(3);
    world.machine("gateway").kill();
    world.runFor(Duration.ofSeconds(3));
    leadersCalls.clear();
    commitEvery20Millis(50);

    assertThat(leadersCalls).isEmpty();
  }
}
