package io.tallow.gateway.http;

import io.tallow.model.ErrorCode;

/**
 * Bytes that are not HTTP. Nobody can tell where the next request begins, so the connection ends.
 */
final class MalformedRequest extends RuntimeException {
  private static final long serialVersionUID = 1;

  MalformedRequest(String cause) {
    super(cause, null, false, false);
  }

  Response response() {
    return Response.error(ErrorCode.INVALID_VALUE, "malformed HTTP: " + getMessage());
  }
}
