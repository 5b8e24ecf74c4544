package io.tallow.bench.load;

import java.io.IOException;

/** A server answered, and the answer cannot be right. */
public final class WrongAnswerException extends IOException {
  private static final long serialVersionUID = 1;

  public WrongAnswerException(String evidence) {
    super(evidence);
  }
}
