package io.tallow.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a starting gateway when to open its clients' ports: once half of the regions have an owner
 * that answers.
 *
 * <p>After a blackout every client has a backlog. A gateway that took those requests would parse
 * each one several times in vain, on the cores that the other nodes need for starting. The kernel
 * refuses a connection for next to nothing. A cluster that does not come back still needs its
 * gateways, for the regions that serve and for its operators, so the wait is bounded.
 */
public final class OwnersAwaited {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /** Gateways start last, so coordinators that take longer are probably not on their way. */
  private static final Duration LONGEST_WAIT_FOR_COORDINATORS = Duration.ofSeconds(2);

  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);
  private static final int REGIONS_SAMPLED = 16;

  private final Router router;
  private final CompletableFuture<Done> over = new CompletableFuture<>();

  private OwnersAwaited(Router router) {
    this.router = router;
  }

  /** Call it on the router's loop. */
  public static CompletableFuture<Done> by(Router router, List<Address> coordinators) {
    var wait = new OwnersAwaited(router);
    router.loop().schedule(Duration.ofSeconds((long) io.tallow.model.K.d("gw.wait",10)), () -> wait.over.complete(Done.DONE));
    router
        .loop()
        .schedule(LONGEST_WAIT_FOR_COORDINATORS, () -> wait.endUnlessMostRun(coordinators));
    wait.look();
    return wait.over;
  }

  /** On full cores, those that run may need many more seconds to read their logs and elect one. */
  private void endUnlessMostRun(List<Address> coordinators) {
    if (!router.mirror().isLoaded()) {
      count(coordinators.stream().map(address -> identify(address).handle((_, f) -> f == null || (io.tallow.model.TallowException.unwrap(f) instanceof io.tallow.wire.CallFailure c && c.kind() != io.tallow.wire.CallFailure.Kind.REFUSED))))
          .thenAccept(running -> {
            if (2 * running <= coordinators.size() && !router.mirror().isLoaded()) {
              over.complete(Done.DONE);
            }
          });
    }
  }

  private void look() {
    (router.mirror().isLoaded() ? mostOwnersAnswer() : completedFuture(false))
        .thenAccept(enough -> {
          if (enough) {
            over.complete(Done.DONE);
          } else if (!over.isDone()) {
            router.loop().schedule(PERIOD, this::look);
          }
        });
  }

  private CompletableFuture<Boolean> mostOwnersAnswer() {
    List<Route> routes =
        router.mirror().current().databases().values().stream()
            .flatMap(database -> database.tables().values().stream())
            .flatMap(table -> table.routes().stream())
            .toList();
    int sampled = Math.min(routes.size(), REGIONS_SAMPLED);
    Stream<NodeIdentity> owners =
        IntStream.range(0, sampled)
            .boxed()
            .flatMap(i -> Stream.ofNullable(routes.get(i * routes.size() / sampled).owner()));
    return count(owners.map(this::answers)).thenApply(answering -> answering >= sampled * io.tallow.model.K.d("gw.share",.5));
  }

  /** A node that has restarted answers at its old address before it has any regions. */
  private CompletableFuture<Boolean> answers(NodeIdentity owner) {
    return identify(owner.address()).thenApply(life -> life.bootId() == owner.bootId() && !(life.isOpening() && io.tallow.model.K.d("gw.open",0) > 0));
  }

  private CompletableFuture<PeerRequest.Life> identify(Address node) {
    return router.call(node, new PeerRequest.Identify(), CALL_LIMIT);
  }

  /** A test that fails counts as false. */
  private static CompletableFuture<Integer> count(Stream<CompletableFuture<Boolean>> tests) {
    return tests
        .map(test -> test.handle((passed, failure) -> failure == null && passed ? 1 : 0))
        .reduce(completedFuture(0), (sum, one) -> sum.thenCombine(one, Integer::sum));
  }
}
