package io.tallow.client;

import java.io.IOException;

/** A statement that is not safe to repeat has failed, and may have taken effect all the same. */
public final class UnknownOutcomeException extends IOException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(String reason) {
    super(
        reason
            + ". The statement was not sent again, since it may have taken effect wholly or in part.");
  }
}
