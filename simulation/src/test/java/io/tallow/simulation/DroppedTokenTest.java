package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Once the drop of a token has been acknowledged, no gateway accepts that token. */
final class DroppedTokenTest {
  private static final String DROP = "/admin/tokens/drop?name=old";

  private final Stage stage = new Stage(1, null, SimulatedCluster::deployOnAmpleCores);
  private final Machine other = stage.world.machine("gateway-2");
  private final HttpClient client = new HttpClient(stage.cluster);
  private String secret;

  @BeforeEach
  void createToken() {
    stage.stopLoad();
    String reply = post("/admin/tokens/create?name=old&db=*&right=read").body();
    secret = reply.replaceAll("(?s).*\"token\":\"([^\"]+)\".*", "$1");
    stage.until("the other gateway has it", this::otherHasToken);
  }

  @Test
  void aStalledGatewayIsNamedUntilItConfirms() {
    other.pause();
    for (int tries = 0; tries < 2; tries++) {
      HttpPort.Reply reply = post(DROP);
      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.body()).contains("gateway-2");
    }
    other.resume();
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(post(DROP).body()).contains("there is no token");
    assertThat(otherHasToken()).isFalse();
  }

  /** A firewall that resets connections looks the same from outside. */
  @Test
  void aGatewayThatRefusesConnectionsIsNamedUntilItIsRemoved() {
    other.kill();
    stage.world.runFor(Duration.ofSeconds(1));
    HttpPort.Reply reply = post(DROP);
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.body()).contains("is dropped", "gateway-2");

    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.run(new Operation.RemoveNode("gateway-2")).failure()).isNull();
    assertThat(post(DROP).body()).contains("there is no token");
  }

  @Test
  void aCatalogThatNoLeaderConfirmedAdmitsNoToken() {
    Router router = stage.cluster.router(other);
    Authenticator early = startAuthenticator(router);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    Authenticator late = startAuthenticator(router);

    assertThat(admits(early, router)).isTrue();
    assertThat(admits(late, router)).isFalse();
  }

  private Authenticator startAuthenticator(Router router) {
    var authenticator = new Authenticator(router.mirror(), "root");
    router.loop().execute(() -> authenticator.start(router.loop()));
    stage.world.runFor(Duration.ofSeconds(1));
    return authenticator;
  }

  private boolean admits(Authenticator authenticator, Router router) {
    return stage.await(
        CompletableFuture.completedFuture(secret)
            .thenComposeAsync(authenticator::authenticate, router.loop())
            .handle((_, failure) -> failure == null));
  }

  private boolean otherHasToken() {
    return !stage.cluster.router(other).mirror().current().tokensByHash().isEmpty();
  }

  private HttpPort.Reply post(String target) {
    var reply = new CompletableFuture<HttpPort.Reply>();
    client.send(stage.world.machine("gateway-1"), "POST", target, "", reply::complete);
    return stage.await(reply);
  }
}
