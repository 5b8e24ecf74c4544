package io.tallow.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One method on one path.
 *
 * @param needsCredentials false only for what reveals nothing of the cluster
 * @param maxBodyBytes as sent, and also after decompression
 * @param permission runs before the body is read, and throws if the request is not allowed
 */
public record Endpoint(
    String method,
    String path,
    boolean needsCredentials,
    int maxBodyBytes,
    Consumer<HttpCall> permission,
    Function<HttpCall, CompletableFuture<Response>> handler) {
  private static final int SMALL_BODY_BYTES = 16 << 10;

  public static Endpoint open(String path, Supplier<Response> handler) {
    return new Endpoint("GET", path, false, 0, _ -> {}, _ -> completedFuture(handler.get()));
  }

  /** An endpoint that takes its arguments from the query, and checks rights in its handler. */
  public static Endpoint of(
      String method, String path, Function<HttpCall, CompletableFuture<Response>> handler) {
    return new Endpoint(method, path, true, SMALL_BODY_BYTES, _ -> {}, handler);
  }
}
