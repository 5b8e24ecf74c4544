package io.tallow.gateway.endpoints;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.Response;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What InfluxDB's clients call before they write. */
public final class HandshakeEndpoints {
  /** The InfluxDB release whose API this is. Some clients choose their paths by it. */
  static final String API_VERSION = "1.8.10";

  private final BooleanSupplier healthy;

  public HandshakeEndpoints(BooleanSupplier healthy) {

    this.healthy = healthy;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(
        Endpoint.open("/ping", () -> Response.noContent().with("X-Influxdb-Version", API_VERSION)));
    endpoints.add(Endpoint.open("/health", this::health));
  }

  private Response health() {
    return healthy.getAsBoolean()
        ? Response.json(200, Map.of("name", "tallow", "status", "pass"))
        : Response.json(503, Map.of("name", "tallow", "status", "fail")).with("Retry-After", "1");
  }
}
