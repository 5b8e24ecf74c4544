package io.tallow.wire.node;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.GatheredAnswers;
import io.tallow.wire.GatheredAnswers.Answer;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Makes {@link GatheredAnswers} at a coordinator, and reads them at the nodes that asked. */
public final class Gathering {
  private Gathering() {}

  /**
   * Has each request answered as if it had come alone. If any is refused for want of a leader, all
   * are, so that the deputy goes on looking for one.
   */
  public static CompletableFuture<GatheredAnswers> answerAll(
      CoordinatorRequest.Gathered gathered, Network.Handler coordinator) {
    List<CompletableFuture<Answer>> answers =
        gathered.requests().stream().map(request -> answer(request, coordinator)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> new GatheredAnswers(answers.stream().map(CompletableFuture::join).toList()));
  }

  /** Gives the reply, or throws the leader's error. */
  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  public static <R> R read(Request<R> request, Answer answer) {
    if (answer.code() != null) {
      throw new TallowException(answer.code(), answer.message());
    }
    return (R) Replies.to(request.getClass()).fromBytes(answer.reply());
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
