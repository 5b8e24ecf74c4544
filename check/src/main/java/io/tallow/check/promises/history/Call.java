package io.tallow.check.promises.history;

/**
 * One request and its reply. Times are microseconds since 1970, on the checker's own clock.
 *
 * @param status the HTTP status, or {@link #NO_REPLY}
 * @param retryAfter whether the reply had a Retry-After header
 */
public record Call(
    long start, long end, int gateway, int status, boolean retryAfter, String error) {
  public static final int NO_REPLY = 0;

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /** Whether the request may have taken effect, or may still do so at any later time. */
  public boolean undecided() {
    return status == NO_REPLY || status >= 500;
  }

  /** The last moment at which the request can take effect. */
  public long settled() {
    return undecided() ? Long.MAX_VALUE : end;
  }

  public String describe() {
    String outcome = status == NO_REPLY ? "no reply" : "HTTP " + status;
    return "%s to %s, gateway %d, %s%s"
        .formatted(
            RunClock.format(start),
            RunClock.format(end),
            gateway + 1,
            outcome,
            error.isEmpty() ? "" : " (" + error + ")");
  }
}
