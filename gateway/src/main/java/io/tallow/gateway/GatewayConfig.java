package io.tallow.gateway;

import io.netty.handler.ssl.SslContext;
import io.tallow.gateway.alerts.Alertmanager;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens, and whom it lets in.
 *
 * @param rootToken has every right; without one, clients need no credentials
 * @param clientTls without it, clients connect in plain text
 * @param memoryBytes the heap that the gateway may assume is its own
 * @param slowQuery a statement that works for longer is logged
 * @param keepResults how long the coordinators keep an idempotency key
 * @param alertmanagers where alarms go
 * @param clusterId tells this cluster's alarms from others there
 */
public record GatewayConfig(
    InetSocketAddress http,
    InetSocketAddress postgres,
    @Nullable String rootToken,
    @Nullable SslContext clientTls,
    long memoryBytes,
    int cores,
    Duration slowQuery,
    Duration keepResults,
    List<Alertmanager> alertmanagers,
    String clusterId) {
  public static final Duration DEFAULT_SLOW_QUERY = Duration.ofSeconds(1);

  @Override
  public String toString() {
    return "GatewayConfig[http=" + http + ", postgres=" + postgres + "]";
  }
}
