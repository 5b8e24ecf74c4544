package io.tallow.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One method on one path.
 *
 * @param maxBodyBytes as sent, and also after decompression
 * @param permission runs before the body is read, and throws if the request is not allowed
 */
public record Endpoint(
    String method,
    String path,
    Kind kind,
    int maxBodyBytes,
    Consumer<HttpCall> permission,
    Function<HttpCall, CompletableFuture<Response>> handler) {
  private static final int SMALL_BODY_BYTES = 16 << 10;

  /** How its requests get in. */
  public enum Kind {
    /** It needs no token, reveals nothing of the cluster, and answers at once. */
    OPEN,
    /** The server takes it through the door. */
    ADMIN,
    /** A write or a statement, which picks its lane of the door once it knows its size. */
    DATA
  }

  public boolean needsCredentials() {
    return kind != Kind.OPEN;
  }

  boolean onlyReads() {
    return kind == Kind.ADMIN && method.equals("GET");
  }

  public static Endpoint open(String path, Supplier<Response> handler) {
    return new Endpoint("GET", path, Kind.OPEN, 0, _ -> {}, _ -> completedFuture(handler.get()));
  }

  /** An endpoint that takes its arguments from the query, and checks rights in its handler. */
  public static Endpoint of(
      String method, String path, Function<HttpCall, CompletableFuture<Response>> handler) {
    return new Endpoint(method, path, Kind.ADMIN, SMALL_BODY_BYTES, _ -> {}, handler);
  }
}
