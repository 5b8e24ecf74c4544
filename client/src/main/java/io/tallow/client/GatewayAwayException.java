package io.tallow.client;

import java.io.IOException;

/** A gateway that has answered before takes no connection now. The request has not left. */
final class GatewayAwayException extends IOException {
  private static final long serialVersionUID = 1;

  GatewayAwayException(String message, Throwable cause) {
    super(message, cause);
  }
}
