package io.tallow.gateway.query;

import io.tallow.gateway.routing.Router;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CallFailure;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.GatewayRequest.CancelSession;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks all other gateways. It must work in bad times, so it goes on without the silent. */
public final class OtherGateways {
  /**
   * What the other gateways said.
   *
   * @param asked how many there are, or null if no coordinator has ever listed them
   * @param silent those that gave no answer, though their processes may run
   */
  record Answers<R>(List<R> given, @Nullable Integer asked, List<String> silent) {
    static <R> Answers<R> none() {
      return new Answers<>(List.of(), 0, List.of());
    }

    /** Adds this gateway's own. */
    Answers<R> with(R own) {
      return new Answers<>(
          Stream.concat(given.stream(), Stream.of(own)).toList(),
          asked == null ? null : asked + 1,
          silent);
    }
  }

  private static final AdminRequest.ListNodes LIST_GATEWAYS = new AdminRequest.ListNodes(true);
  private static final Duration LIMIT = Duration.ofSeconds(1);
  private static final Duration LISTING_PERIOD = Duration.ofSeconds(1);

  private final Router router;
  private final String self;
  private @Nullable List<Reports.Node> known;
  private CompletableFuture<?> sharedListing = CompletableFuture.completedFuture(null);
  private long nextListingAt = Long.MIN_VALUE;

  public OtherGateways(Router router, String self) {
    this.router = router;
    this.self = self;
  }

  /** While the coordinators are away, it asks the gateways that they last listed. */
  <R> CompletableFuture<Answers<R>> ask(GatewayRequest<R> request) {
    return list().thenCompose(_ -> askKnown(request, OtherGateways::isRefusal));
  }

  /**
   * Has every gateway that the leader lists bring its catalog up to an index. Gives the names of
   * those that have not confirmed it. A refused connection proves no stop, since a firewall can
   * refuse for a gateway that still serves its clients.
   */
  public CompletableFuture<List<String>> behind(long catalogIndex) {
    return router
        .ask(LIST_GATEWAYS, LIMIT)
        .thenAccept(this::learn)
        .thenCompose(_ -> askKnown(new GatewayRequest.ReachCatalog(catalogIndex), _ -> false))
        .thenApply(Answers::silent);
  }

  /**
   * Tells the named ones and their newcomers at once, and any others once the leader lists them.
   * However often it is called, the leader is asked for the list only once in a while.
   */
  CompletableFuture<?> tell(CancelSession request) {
    Set<Address> named = router.namedGateways().others();
    Set<Address> told = new HashSet<>(Set.of(router.self().address()));
    CompletableFuture<?> answered = tell(named, request, told);
    long now = router.loop().nanoTime();
    if (now >= nextListingAt && (named.isEmpty() || router.isProbed())) {
      nextListingAt = now + LISTING_PERIOD.toNanos();
      sharedListing = list();
    }
    return CompletableFuture.allOf(
        answered,
        sharedListing.thenCompose(_ ->
            tell(
                Objects.requireNonNullElse(known, List.<Reports.Node>of()).stream()
                    .map(Reports.Node::address)
                    .toList(),
                request,
                told)));
  }

  /** Each is told once, since a second cancel could hit the session's next statement. */
  private CompletableFuture<?> tell(
      Collection<Address> gateways, CancelSession request, Set<Address> told) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (Address gateway : gateways) {
      if (told.add(gateway)) {
        answers.add(
            router
                .call(gateway, request, LIMIT)
                .thenCompose(newcomers -> tell(newcomers.addresses(), request, told)));
      }
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  private CompletableFuture<?> list() {
    return router.ask(LIST_GATEWAYS, LIMIT).thenAccept(this::learn).exceptionally(_ -> null);
  }

  private void learn(Reports.Nodes all) {
    known =
        all.nodes().stream()
            .filter(node -> node.role() == Role.GATEWAY && !node.node().equals(self))
            .toList();
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof CallFailure call && call.kind() == CallFailure.Kind.REFUSED;
  }

  private <R> CompletableFuture<Answers<R>> askKnown(
      GatewayRequest<R> request, Predicate<Throwable> meansStopped) {
    if (known == null) {
      return CompletableFuture.completedFuture(new Answers<>(List.of(), null, List.of()));
    }
    var answers = new Answers<R>(new ArrayList<>(), known.size(), new ArrayList<>());
    return CompletableFuture.allOf(
            known.stream()
                .map(gateway ->
                    router
                        .call(gateway.address(), request, LIMIT)
                        .whenComplete((answer, failure) -> {
                          if (failure == null) {
                            answers.given().add(answer);
                          } else if (!meansStopped.test(failure)) {
                            answers.silent().add(gateway.node());
                          }
                        }))
                .toArray(CompletableFuture[]::new))
        .handle((_, _) -> answers);
  }
}
