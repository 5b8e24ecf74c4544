package io.tallow.gateway;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens, and whom it lets in.
 *
 * @param rootToken has every right; without one, clients need no credentials
 * @param clientTls without it, clients connect in plain text
 * @param memoryBytes the heap that the gateway may assume is its own
 */
public record GatewayConfig(
    InetSocketAddress http,
    InetSocketAddress postgres,
    @Nullable String rootToken,
    @Nullable SslContext clientTls,
    long memoryBytes) {
  @Override
  public String toString() {
    return "GatewayConfig[http=" + http + ", postgres=" + postgres + "]";
  }
}
