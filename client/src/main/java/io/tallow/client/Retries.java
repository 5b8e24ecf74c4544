package io.tallow.client;

import io.tallow.client.TallowClient.Attempt;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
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

  private final Kind kind;
  private final LongSupplier nanoTime;

  Retries(Kind kind) {
    this(kind, System::nanoTime);
  }

  Retries(Kind kind, LongSupplier nanoTime) {
    this.kind = kind;
    this.nanoTime = nanoTime;
  }

  /** It begins at the first failure, since an export may have run for long before that. */
  private final class Patience {
    private OptionalLong failedAt = OptionalLong.empty();

    boolean hasEnded() {
      long now = nanoTime.getAsLong();
      failedAt = OptionalLong.of(failedAt.orElse(now));
      return now - failedAt.getAsLong() > PATIENCE.toNanos();
    }
  }

  Reply of(Attempt attempt) throws IOException {
    var patience = new Patience();
    while (true) {
      try {
        Reply reply = attempt.send();
        if (reply.retryable()
            && kind == Kind.ONLY_IF_SAFE
            && reply.header("Tallow-Repeat").isEmpty()) {
          throw new UnknownOutcomeException(reply.error());
        }
        if (!reply.retryable() || patience.hasEnded()) {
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
        if (patience.hasEnded()) {
          throw lost;
        }
      }
      Pause.sleep(PAUSE);
    }
  }
}
