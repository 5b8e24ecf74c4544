package io.tallow.gateway.alerts;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/** Calls version 2 of Alertmanager's API. It follows no redirect. */
public final class HttpAlertmanager implements Alertmanager {
  private static final Duration LIMIT = Duration.ofSeconds(3);
  private static final Duration LISTING_LIMIT = Duration.ofMinutes(1);

  /** Its classes and its thread cost nothing until the first call. */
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
          "--alertmanager takes a URL such as http://HOST:9093, without a user, a query or an underscore in the host's name");
    }
    this.base = base;
  }

  @Override
  public CompletableFuture<Instant> post(byte[] alerts) {
    // The first call loads the client, which must not hold up the gateway's loop.
    return CompletableFuture.supplyAsync(() -> send(alerts))
        .thenCompose(sent -> sent)
        .thenApply(HttpAlertmanager::dateOfSuccess)
        .orTimeout(LIMIT.toSeconds() + 2, TimeUnit.SECONDS);
  }

  private CompletableFuture<HttpResponse<Void>> send(byte[] alerts) {
    return Shared.CLIENT.sendAsync(
        request("")
            .timeout(LIMIT)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(alerts))
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  @Override
  public <T> CompletableFuture<T> list(BiFunction<InputStream, Instant, T> reader) {
    var result = new CompletableFuture<T>();
    Thread thread =
        Thread.startVirtualThread(() -> {
          try {
            result.complete(read(reader));
          } catch (IOException | InterruptedException | RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    // The client's own time limit ends with the reply's head.
    return result
        .orTimeout(LISTING_LIMIT.toSeconds(), TimeUnit.SECONDS)
        .whenComplete((_, failure) -> {
          if (failure instanceof TimeoutException) {
            thread.interrupt();
          }
        });
  }

  private <T> T read(BiFunction<InputStream, Instant, T> reader)
      throws IOException, InterruptedException {
    String query = "?filter=" + URLEncoder.encode("database=~\".+\"", StandardCharsets.UTF_8);
    HttpResponse<InputStream> reply =
        Shared.CLIENT.send(request(query).build(), HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream body = reply.body()) {
      return reader.apply(body, dateOfSuccess(reply));
    }
  }

  private HttpRequest.Builder request(String query) {
    return HttpRequest.newBuilder(
        URI.create(base.toString().replaceAll("/+$", "") + "/api/v2/alerts" + query));
  }

  private static Instant dateOfSuccess(HttpResponse<?> reply) {
    if (reply.statusCode() != 200) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "status " + reply.statusCode());
    }
    return reply
        .headers()
        .firstValue("Date")
        .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
        .orElseThrow(
            () -> new TallowException(ErrorCode.UNAVAILABLE, "the reply has no Date header"));
  }

  @Override
  public String toString() {
    return base.toString();
  }
}
