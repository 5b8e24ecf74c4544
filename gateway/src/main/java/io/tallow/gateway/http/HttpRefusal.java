package io.tallow.gateway.http;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import org.jspecify.annotations.Nullable;

/** Ends a request with a reply that no error code stands for. */
public final class HttpRefusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response response;

  public HttpRefusal(Response response) {
    this(response, null);
  }

  private HttpRefusal(Response response, @Nullable Throwable cause) {
    super(null, cause, false, false);
    this.response = response;
  }

  /** Marks the 503 of a request that has done nothing which a repeat would do twice. */
  public static HttpRefusal safeToRepeat(Throwable failure, boolean asInfluxV2) {
    Response usual = Response.of(failure, asInfluxV2);
    return new HttpRefusal(
        usual.status() == 503 ? usual.with("Tallow-Repeat", "safe") : usual,
        TallowException.unwrap(failure));
  }

  public static HttpRefusal unsupportedMedia(String message) {
    return new HttpRefusal(Response.error(415, ErrorCode.NOT_SUPPORTED, message));
  }

  public static HttpRefusal notAQuery(String kind) {
    return new HttpRefusal(
        Response.error(ErrorCode.READ_ONLY, "this statement is no query; send it to /sql")
            .with("Tallow-Kind", kind));
  }

  Response response() {
    return response;
  }
}
