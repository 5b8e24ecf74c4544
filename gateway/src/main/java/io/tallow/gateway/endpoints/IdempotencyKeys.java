package io.tallow.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.gateway.http.HttpCall;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads a request's idempotency key, and refuses a repeat that its key may not have outlasted. */
public final class IdempotencyKeys {
  private static final int MAX_LENGTH = 256;

  private final long oldestMillis;

  public IdempotencyKeys(Duration keptFor) {
    // The other half is for the way to the leader.
    oldestMillis = keptFor.toMillis() / 2;
  }

  /** The client's key, bound to what it asks for, so that no other request gets its outcome. */
  @Nullable String of(HttpCall call, String request) {
    String key = call.header("Idempotency-Key");
    if (key == null) {
      return null;
    }
    if (key.isEmpty() || key.length() > MAX_LENGTH) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "Idempotency-Key must have 1 to " + MAX_LENGTH + " characters");
    }
    if (ageMillis(call) > oldestMillis) {
      throw new TallowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "this request was not run again, since its first try may have taken effect, and is too old for keep-results to tell");
    }
    return UUID.nameUUIDFromBytes((key + "\n" + request.strip()).getBytes(UTF_8)).toString();
  }

  private static long ageMillis(HttpCall call) {
    String age = call.header("Tallow-Key-Age");
    if (age != null && !age.matches("\\d{1,18}")) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "Tallow-Key-Age must be a whole number of milliseconds");
    }
    return age == null ? 0 : Long.parseLong(age);
  }
}
