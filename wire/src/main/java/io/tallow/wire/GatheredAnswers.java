package io.tallow.wire;

import io.tallow.model.ErrorCode;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answers to {@link CoordinatorRequest.Gathered} requests, in their order. */
@Since(6)
public record GatheredAnswers(List<Answer> answers) {
  /** A reply, which stays encoded on its way through the deputy, or else the leader's error. */
  @Since(6)
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
  public record Answer(byte[] reply, @Nullable ErrorCode code, String message) {}
}
