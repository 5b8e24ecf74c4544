package io.tallow.bench.fleet;

import io.tallow.bench.load.GaveUpException;
import io.tallow.bench.load.WrongAnswerException;

/** What fails a run. Each kind is counted apart, so that overload cannot hide a wrong answer. */
public enum Problem {
  WRONG_ANSWER("wrong answer"),
  TIME_OUT("time-out"),
  /** An error reply to a good request, or a reply that could not be checked. */
  OTHER_FAILURE("other failure");

  private final String label;

  Problem(String label) {
    this.label = label;
  }

  static Problem of(Exception failure) {
    return switch (failure) {
      case WrongAnswerException _ -> WRONG_ANSWER;
      case GaveUpException _ -> TIME_OUT;
      default -> OTHER_FAILURE;
    };
  }

  String label() {
    return label;
  }
}
