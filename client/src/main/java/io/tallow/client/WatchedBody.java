package io.tallow.client;

import java.io.UncheckedIOException;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a reply's body, and fails if it falls silent. The JDK's time-out ends at the headers.
 */
final class WatchedBody implements BodySubscriber<byte[]> {
  private final BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
  private final CompletableFuture<byte[]> body = bytes.getBody().toCompletableFuture();
  private final CompletableFuture<Subscription> subscription = new CompletableFuture<>();
  private final Duration longestSilence;
  private final @Nullable Consumer<byte[]> sink;
  private CompletableFuture<Boolean> silent = new CompletableFuture<>();

  /** With a {@code sink}, the pieces go there, and the body stays empty. */
  WatchedBody(Duration longestSilence, @Nullable Consumer<byte[]> sink) {
    this.sink = sink;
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
    if (sink == null) {
      bytes.onSubscribe(given);
    } else {
      given.request(1);
    }
  }

  @Override
  public void onNext(List<ByteBuffer> piece) {
    silent.complete(false);
    if (sink == null) {
      bytes.onNext(piece);
    } else if (!body.isDone()) {
      handOver(piece, sink);
    }
    awaitMore();
  }

  private void handOver(List<ByteBuffer> piece, Consumer<byte[]> taker) {
    try {
      for (ByteBuffer buffer : piece) {
        byte[] copy = new byte[buffer.remaining()];
        buffer.get(copy);
        taker.accept(copy);
      }
      subscription.join().request(1);
    } catch (UncheckedIOException failure) {
      body.completeExceptionally(failure);
      subscription.join().cancel();
    }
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
