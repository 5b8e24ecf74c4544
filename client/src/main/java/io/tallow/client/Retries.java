package io.tallow.client;

import io.tallow.client.TallowClient.Attempt;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Sends one request again through temporary failures. */
final class Retries {
  enum Kind {
    /** Only when it never left, or the gateway says that it is safe. */
    ONLY_IF_SAFE,
    REPEATABLE,
    KEYED
  }

  static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** A later repeat could find its key forgotten. It leaves room for a try that timed out. */
  private static final Duration LATEST_UNDER_A_KEY = Duration.ofMinutes(3);

  private final Kind kind;
  private final Supplier<Duration> elapsed;

  Retries(Kind kind) {
    this(kind, stopwatch());
  }

  Retries(Kind kind, Supplier<Duration> elapsed) {
    this.kind = kind;
    this.elapsed = elapsed;
  }

  /** Only the wall clock runs while a machine sleeps, and only the other never goes back. */
  private static Supplier<Duration> stopwatch() {
    long nanos = System.nanoTime();
    Instant start = Instant.now();
    return () ->
        Collections.max(
            List.of(
                Duration.ofNanos(System.nanoTime() - nanos),
                Duration.between(start, Instant.now())));
  }

  Reply of(Attempt attempt) throws IOException {
    while (true) {
      boolean lastTry = elapsed.get().compareTo(PATIENCE) > 0;
      try {
        Reply reply = attempt.send();
        if (reply.retryable()
            && kind == Kind.ONLY_IF_SAFE
            && reply.header("Tallow-Repeat").isEmpty()) {
          throw new UnknownOutcomeException(reply.error());
        }
        if (!reply.retryable() || lastTry || isTooLateAfterAPause()) {
          return reply;
        }
      } catch (ConnectException
          | InterruptedIOException
          | SSLException
          | UnknownOutcomeException
          | WrongGatewayException hopeless) {
        throw hopeless;
      } catch (IOException lost) {
        if (kind == Kind.ONLY_IF_SAFE && !(lost instanceof GatewayAwayException)) {
          throw new UnknownOutcomeException("no reply came (" + lost + ")");
        }
        if (lastTry || isTooLateAfterAPause()) {
          throw lost;
        }
      }
    }
  }

  private boolean isTooLateAfterAPause() throws IOException {
    Pause.sleep(PAUSE);
    return kind == Kind.KEYED && elapsed.get().compareTo(LATEST_UNDER_A_KEY) > 0;
  }
}
