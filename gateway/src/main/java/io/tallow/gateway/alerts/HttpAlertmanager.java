package io.tallow.gateway.alerts;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Calls version 2 of Alertmanager's API. It follows no redirect. */
public final class HttpAlertmanager implements Alertmanager {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  /** Its classes and its thread cost nothing until the first alarm. */
  private static final class Shared {
    static final HttpClient CLIENT =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(LIMIT).build();
  }

  private final URI base;

  public HttpAlertmanager(URI base) {
    if (!Set.of("http", "https").contains(String.valueOf(base.getScheme()))
        || base.getHost() == null
        || base.getUserInfo() != null
        || base.getQuery() != null
        || base.getFragment() != null) {
      throw new IllegalArgumentException(
          "--alertmanager takes a URL such as http://HOST:9093, without a user or a query");
    }
    this.base = base;
  }

  @Override
  public CompletableFuture<?> post(byte[] alerts) {
    // The first call loads the client, which must not hold up the gateway's loop.
    return CompletableFuture.supplyAsync(() -> send(alerts))
        .thenCompose(sent -> sent)
        .thenAccept(reply -> {
          if (reply.statusCode() != 200) {
            throw new TallowException(ErrorCode.UNAVAILABLE, "status " + reply.statusCode());
          }
        })
        .orTimeout(LIMIT.toSeconds() + 2, TimeUnit.SECONDS);
  }

  private CompletableFuture<HttpResponse<Void>> send(byte[] alerts) {
    return Shared.CLIENT.sendAsync(
        HttpRequest.newBuilder(URI.create(base.toString().replaceAll("/+$", "") + "/api/v2/alerts"))
            .timeout(LIMIT)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(alerts))
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  @Override
  public String toString() {
    return base.toString();
  }
}
