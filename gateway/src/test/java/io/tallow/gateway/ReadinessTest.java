package io.tallow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A gateway starts while no coordinator leads. */
class ReadinessTest extends GatewayOnPorts {
  @Test
  void itIsNotReadyUntilItCanAcceptTokens() throws Exception {
    startWithoutLeader("root-secret");
    assertThat(gateway.isReady()).isFalse();

    onLoop(() -> coordinator.isFollower = false);

    await(gateway::isReady);
  }

  @Test
  void itIsReadyIfItNeedsNoTokens() throws Exception {
    startWithoutLeader(null);
    assertThat(gateway.isReady()).isTrue();
  }

  private void startWithoutLeader(String rootToken) throws Exception {
    startsWithoutLeader = true;
    start(rootToken, 1024L * MEBIBYTE);
    await(() -> gateway.router().mirror().isLoaded());
  }
}
