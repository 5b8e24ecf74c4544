package io.tallow.gateway.http;

import io.tallow.model.ErrorCode;

/** Ends a request with a reply that no error code stands for. */
public final class HttpRefusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response response;

  public HttpRefusal(Response response) {
    super(null, null, false, false);
    this.response = response;
  }

  public static HttpRefusal unsupportedMedia(String message) {
    return new HttpRefusal(Response.error(415, ErrorCode.NOT_SUPPORTED, message));
  }

  Response response() {
    return response;
  }
}
