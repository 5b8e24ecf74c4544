package io.tallow.client;

import java.io.IOException;

/** The server answered, and the answer was an error. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  RefusedException(Reply reply) {
    super(
        "%s (HTTP %d)%s"
            .formatted(
                reply.error().strip(),
                reply.status(),
                reply.status() == 401 ? "; give one with TALLOW_TOKEN or --token" : ""));
    this.status = reply.status();
    this.code = reply.code();
  }

  public int status() {
    return status;
  }

  /** The SQLSTATE, or the empty string. */
  public String code() {
    return code;
  }
}
