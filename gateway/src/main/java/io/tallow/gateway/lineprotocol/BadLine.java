package io.tallow.gateway.lineprotocol;

/** Refuses one line. It has no stack trace, because a request may hold a million bad lines. */
public final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadLine(String cause) {
    super(cause, null, false, false);
  }
}
