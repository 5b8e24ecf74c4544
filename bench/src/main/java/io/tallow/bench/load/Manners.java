package io.tallow.bench.load;

import io.tallow.client.Reply;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How a client behaves when a request fails.
 *
 * @param patience the microseconds after which it gives the request up
 * @param haste it tries again within so many microseconds, whatever it is told
 * @param hasteLasts for so many microseconds from its first try
 */
public record Manners(long patience, long haste, long hasteLasts) {
  public static final Manners PATIENT = new Manners(120 * Clock.SECOND, 0, 0);

  /** A dashboard that shows an error and moves on. */
  public static final Manners FICKLE = new Manners(5 * Clock.SECOND, 0, 0);

  /** Its pauses count as blind time, so they are short, but it must not feed a long outage. */
  static final Manners PROBE = new Manners(PATIENT.patience, 100_000, 3 * Clock.SECOND);

  public Manners hasty() {
    return new Manners(patience, 400_000, patience);
  }

  /** In microseconds. */
  long pauseAfterRefusal(Reply refusal, long waited) {
    if (waited < hasteLasts) {
      return upTo(haste);
    }
    String seconds = refusal.header(Endpoint.RETRY_HEADER).orElse("");
    return Clock.SECOND * (seconds.matches("\\d{1,6}") ? Long.parseLong(seconds) : 1);
  }

  /** A client that got no reply tries a second gateway at once, and later ones after a pause. */
  long pauseAfterNoReply(int failures, long waited) {
    return failures == 1 ? 0 : upTo(waited < hasteLasts ? haste : 2 * Clock.SECOND);
  }

  private static long upTo(long most) {
    return ThreadLocalRandom.current().nextLong(most / 4, most);
  }
}
