package io.tallow.client;

import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow.Subscription;
import java.util.concurrent.TimeUnit;

/**
 * Collects a reply's body, and fails if it falls silent. The JDK's time-out ends at the headers.
 */
final class WatchedBody implements BodySubscriber<byte[]> {
  private final BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
  private final CompletableFuture<byte[]> body = bytes.getBody().toCompletableFuture();
  private final CompletableFuture<Subscription> subscription = new CompletableFuture<>();
  private final Duration longestSilence;
  private CompletableFuture<Boolean> silent = new CompletableFuture<>();

  WatchedBody(Duration longestSilence) {
    this.longestSilence = longestSilence;
  }

  @Override
  public CompletionStage<byte[]> getBody() {
    return body;
  }

  @Override
  public void onSubscribe(Subscription given) {
    subscription.complete(given);
    awaitMore();
    bytes.onSubscribe(given);
  }

  @Override
  public void onNext(List<ByteBuffer> piece) {
    awaitMore();
    bytes.onNext(piece);
  }

  @Override
  public void onError(Throwable failure) {
    silent.complete(false);
    bytes.onError(failure);
  }

  @Override
  public void onComplete() {
    silent.complete(false);
    bytes.onComplete();
  }

  private void awaitMore() {
    silent.complete(false);
    silent = new CompletableFuture<>();
    var _ =
        silent
            .completeOnTimeout(true, longestSilence.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(tooLong -> {
              if (tooLong) {
                body.completeExceptionally(
                    new HttpTimeoutException(
                        "the reply fell silent for " + longestSilence.toSeconds() + " s"));
                subscription.join().cancel();
              }
            });
  }
}
