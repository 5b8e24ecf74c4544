package io.tallow.check.bench.load;

import io.tallow.check.client.Pause;
import io.tallow.check.client.Reply;
import io.tallow.check.client.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** All of a cluster's gateways, used as a client would: it retries, and moves on to the next. */
public final class Gateways implements AutoCloseable {
  private static final long PATIENCE = 120 * Clock.SECOND;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  private final List<Endpoint> endpoints;
  private final LongAdder retries = new LongAdder();

  public Gateways(List<Endpoint> endpoints) {
    this.endpoints = List.copyOf(endpoints);
  }

  /** How many tries met a 503, a time-out or a broken connection. */
  public long retries() {
    return retries.sum();
  }

  /** Returns the first reply that is not temporary. Starts at the gateway that lane picks. */
  public Reply send(int lane, Request request) throws IOException {
    long deadline = Clock.now() + PATIENCE;
    for (int attempt = 0; ; attempt++) {
      String failure;
      try {
        Reply reply = endpoints.get(Math.floorMod(lane + attempt, endpoints.size())).post(request);
        if (!reply.retryable()) {
          return reply;
        }
        failure = reply.toString();
      } catch (IOException lost) {
        failure = String.valueOf(lost.getMessage());
      }
      retries.increment();
      if (Clock.now() > deadline) {
        throw new IOException("gave up after " + PATIENCE / Clock.SECOND + " s: " + failure);
      }
      Pause.sleep(attempt == 0 ? Duration.ZERO : RETRY_PAUSE);
    }
  }

  public Reply send(Request request) throws IOException {
    return send(ThreadLocalRandom.current().nextInt(endpoints.size()), request);
  }

  /** Runs a statement to its end, and throws if it fails. */
  public Rows execute(String database, String statement) throws IOException {
    String key = UUID.randomUUID().toString();
    Reply reply = send(Request.sql(database, statement).with("Idempotency-Key", key));
    if (!reply.succeeded()) {
      throw new IOException(reply + ", for: " + "%.200s".formatted(statement));
    }
    return reply.rows();
  }

  @Override
  public void close() {
    endpoints.forEach(Endpoint::close);
  }
}
