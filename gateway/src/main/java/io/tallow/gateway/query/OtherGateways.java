package io.tallow.gateway.query;

import io.tallow.gateway.routing.Router;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks all other gateways. It must work in bad times, so it leaves out those that are silent. */
final class OtherGateways {
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private final Router router;
  private final String self;
  private List<Address> known = List.of();

  OtherGateways(Router router, String self) {
    this.router = router;
    this.self = self;
  }

  /** While the coordinators are away, it asks the gateways that they last listed. */
  <R> CompletableFuture<List<R>> ask(GatewayRequest<R> request) {
    return router
        .ask(new AdminRequest.ListNodes(), LIMIT)
        .thenAccept(this::learn)
        .exceptionally(_ -> null)
        .thenCompose(_ -> askKnown(request));
  }

  private void learn(Reports.Nodes all) {
    known =
        all.nodes().stream()
            .filter(node -> node.role() == Role.GATEWAY && !node.node().equals(self))
            .map(Reports.Node::address)
            .toList();
  }

  private <R> CompletableFuture<List<R>> askKnown(GatewayRequest<R> request) {
    List<R> answers = new ArrayList<>();
    return CompletableFuture.allOf(
            known.stream()
                .map(gateway -> router.call(gateway, request, LIMIT).thenAccept(answers::add))
                .toArray(CompletableFuture[]::new))
        .handle((_, _) -> answers);
  }
}
