package io.tallow.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Route;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a starting gateway when to open its clients' ports: once half of the regions have an owner
 * that answers, and few have one that needs its cores for opening them.
 *
 * <p>After a blackout every client has a backlog. Requests for the first regions that open would
 * take the cores from the others, and a query of many regions would be run in vain until the last
 * has opened. The kernel refuses a connection for next to nothing. A cluster that does not come
 * back still needs its gateways, for the regions that serve and for its operators, so the wait is
 * bounded. See journal/the-order-of-a-recovery.md.
 */
public final class OwnersAwaited {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /** Gateways start last, so coordinators that take longer are probably not on their way. */
  private static final Duration LONGEST_WAIT_FOR_COORDINATORS = Duration.ofSeconds(2);

  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);
  private static final int REGIONS_SAMPLED = 16;

  /** The last nodes are done by the time that clients have noticed the ports. */
  private static final int MOST_PERCENT_OPENING = 20;

  private enum Owner {
    ABSENT,
    OPENING,
    READY
  }

  private final Router router;
  private final CompletableFuture<Done> over = new CompletableFuture<>();

  private OwnersAwaited(Router router) {
    this.router = router;
  }

  /** Call it on the router's loop. */
  public static CompletableFuture<Done> by(Router router, List<Address> coordinators) {
    var wait = new OwnersAwaited(router);
    Loop loop = router.loop();
    loop.schedule(LONGEST_WAIT, () -> wait.over.complete(Done.DONE));
    loop.schedule(LONGEST_WAIT_FOR_COORDINATORS, () -> wait.endUnlessMostRun(coordinators));
    wait.look();
    return wait.over;
  }

  /** On full cores, those that run may need many more seconds to read their logs and elect one. */
  private void endUnlessMostRun(List<Address> coordinators) {
    if (!router.mirror().isLoaded()) {
      all(coordinators.stream().map(this::mayRun))
          .thenAccept(answers -> {
            if (2 * Collections.frequency(answers, true) <= coordinators.size()
                && !router.mirror().isLoaded()) {
              over.complete(Done.DONE);
            }
          });
    }
  }

  /** A process that has taken the call may only be short of cores. */
  private CompletableFuture<Boolean> mayRun(Address coordinator) {
    return identify(coordinator)
        .handle((_, failure) ->
            failure == null
                || (TallowException.unwrap(failure) instanceof CallFailure call
                    && call.kind() == CallFailure.Kind.TIMED_OUT));
  }

  private void look() {
    (router.mirror().isLoaded() ? areOwnersReady() : completedFuture(false))
        .thenAccept(enough -> {
          if (enough) {
            over.complete(Done.DONE);
          } else if (!over.isDone()) {
            router.loop().schedule(PERIOD, this::look);
          }
        });
  }

  private CompletableFuture<Boolean> areOwnersReady() {
    List<Route> routes =
        router.mirror().current().databases().values().stream()
            .flatMap(database -> database.tables().values().stream())
            .flatMap(table -> table.routes().stream())
            .toList();
    int sampled = Math.min(routes.size(), REGIONS_SAMPLED);
    return all(IntStream.range(0, sampled)
            .mapToObj(i -> ownerOf(routes.get(i * routes.size() / sampled))))
        .thenApply(owners ->
            2 * Collections.frequency(owners, Owner.ABSENT) <= sampled
                && 100 * Collections.frequency(owners, Owner.OPENING)
                    <= MOST_PERCENT_OPENING * sampled);
  }

  private CompletableFuture<Owner> ownerOf(Route route) {
    NodeIdentity owner = route.owner();
    if (owner == null) {
      return completedFuture(Owner.ABSENT);
    }
    return identify(owner.address())
        .handle((life, failure) -> {
          // A node that has restarted answers at its old address before it has any regions.
          if (failure != null || life.bootId() != owner.bootId()) {
            return Owner.ABSENT;
          }
          return life.isBusyOpening() ? Owner.OPENING : Owner.READY;
        });
  }

  private CompletableFuture<PeerRequest.Life> identify(Address node) {
    return router.call(node, new PeerRequest.Identify(), CALL_LIMIT);
  }

  private static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> questions) {
    List<CompletableFuture<T>> asked = questions.toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> asked.stream().map(CompletableFuture::join).toList());
  }
}
