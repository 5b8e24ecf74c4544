package io.tallow.bench.load;

import java.io.IOException;

/** A request met only refusals, time-outs and broken connections for as long as it was retried. */
public final class GaveUpException extends IOException {
  private static final long serialVersionUID = 1;

  public GaveUpException(String message) {
    super(message);
  }
}
