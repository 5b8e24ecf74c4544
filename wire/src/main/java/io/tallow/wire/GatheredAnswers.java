package io.tallow.wire;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The answers to {@link CoordinatorRequest.Gathered} requests, in their order. */
@Since(6)
public record GatheredAnswers(List<Answer> answers) {
  /** A reply, which stays encoded on its way through the deputy, or else the leader's error. */
  @Since(6)
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
  public record Answer(byte[] reply, @Nullable ErrorCode code, String message) {
    /** Gives the reply, or throws the error. */
    @SuppressWarnings("unchecked") // The request's type determines its reply's.
    public <R> R to(Request<R> request) {
      if (code != null) {
        throw new TallowException(code, message);
      }
      return (R) Replies.to(request.getClass()).fromBytes(reply);
    }
  }

  /**
   * Has each request answered as if it had come alone. If any is refused for want of a leader, all
   * are, so that the deputy goes on looking for one.
   */
  public static CompletableFuture<GatheredAnswers> of(
      CoordinatorRequest.Gathered gathered, Network.Handler coordinator) {
    List<CompletableFuture<Answer>> answers =
        gathered.requests().stream().map(request -> answer(request, coordinator)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> new GatheredAnswers(answers.stream().map(CompletableFuture::join).toList()));
  }

  private static CompletableFuture<Answer> answer(Request<?> request, Network.Handler coordinator) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(coordinator::handle)
        .handle((reply, failure) -> {
          if (failure == null) {
            return new Answer(Replies.to(request.getClass()).toBytes(reply), null, "");
          }
          TallowException error = TallowException.of(failure);
          // A bug is logged where a whole call fails.
          if (error.code() == ErrorCode.NOT_LEADER || error.code() == ErrorCode.INTERNAL) {
            throw new CompletionException(TallowException.unwrap(failure));
          }
          return new Answer(new byte[0], error.code(), requireNonNull(error.getMessage()));
        });
  }
}
