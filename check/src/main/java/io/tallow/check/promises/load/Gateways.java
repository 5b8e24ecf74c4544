package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** All gateways of a cluster, with timed single tries and with retries that move between them. */
public final class Gateways {
  /** Well beyond the 4 s within which a gateway promises to answer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Duration LONG_QUERY = Duration.ofSeconds(60);
  private static final long PATIENCE = 120 * RunClock.SECOND;

  /** One try at a request. */
  public interface Attempt {
    Reply send(TallowClient client) throws IOException;
  }

  /** A request's outcome, over all its tries. */
  public record Exchange(Call call, @Nullable Reply reply, int tries) {
    /** The result, or no rows if the request failed. */
    public Rows rowsOrNone() throws IOException {
      return reply != null && reply.succeeded() ? reply.rows() : new Rows(List.of(), List.of());
    }

    public Reply orThrow() throws IOException {
      if (reply == null) {
        throw new IOException("no reply: " + call.error());
      }
      return reply.orThrow();
    }
  }

  private final List<TallowClient> clients;
  private final AtomicInteger turn = new AtomicInteger();

  public Gateways(List<TallowClient> clients) {
    this.clients = clients.stream().map(client -> client.withTimeout(TIMEOUT)).toList();
  }

  public int count() {
    return clients.size();
  }

  /** Opens a PostgreSQL connection, which needs a cluster without tokens. */
  public Connection connect(int gateway, String database) throws SQLException {
    URI http = clients.get(gateway).url();
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s?user=check&socketTimeout=40"
            .formatted(http.getHost(), http.getPort() + 1, database));
  }

  public int next() {
    return Math.floorMod(turn.getAndIncrement(), clients.size());
  }

  public Exchange once(int gateway, Attempt attempt) {
    long start = RunClock.now();
    try {
      Reply reply = attempt.send(clients.get(gateway));
      long end = RunClock.now();
      boolean retryAfter = reply.header("Retry-After").isPresent();
      String error = reply.succeeded() ? "" : reply.error();
      return new Exchange(
          new Call(start, end, gateway, reply.status(), retryAfter, error), reply, 1);
    } catch (IOException lost) {
      var call = new Call(start, RunClock.now(), gateway, Call.NO_REPLY, false, lost.toString());
      return new Exchange(call, null, 1);
    }
  }

  /** Sends under one idempotency key to one gateway after another, until the reply is definite. */
  public Exchange untilDecided(Duration retryPause, Attempt attempt) throws IOException {
    String key = UUID.randomUUID().toString();
    long start = RunClock.now();
    int firstGateway = next();
    for (int tries = 1; ; tries++) {
      Exchange last =
          once(
              (firstGateway + tries) % count(),
              client -> attempt.send(client.withHeader("Idempotency-Key", key)));
      Call call = last.call();
      boolean temporary = call.status() == Call.NO_REPLY || call.status() == 503;
      if (!temporary || call.end() - start > PATIENCE) {
        var whole =
            new Call(
                start, call.end(), call.gateway(), call.status(), call.retryAfter(), call.error());
        return new Exchange(whole, last.reply(), tries);
      }
      Pause.sleep(retryPause);
    }
  }

  public Exchange untilDecided(Attempt attempt) throws IOException {
    return untilDecided(Duration.ofMillis(100), attempt);
  }

  /** Runs a schema change again if {@link Upkeep} cancels it, and throws if it fails otherwise. */
  public void executeDespiteCancels(@Nullable String database, String statement)
      throws IOException {
    Call call;
    do {
      call = untilDecided(client -> client.sql(database, statement)).call();
    } while (call.status() == 400 && call.error().contains("cancel"));
    if (!call.succeeded()) {
      throw new IOException(statement + " failed: " + call.describe());
    }
  }

  /** Runs a statement exactly once, whichever gateways are up, and throws if it fails. */
  public Rows execute(@Nullable String database, String statement) throws IOException {
    Exchange exchange =
        untilDecided(client -> client.withTimeout(LONG_QUERY).sql(database, statement));
    if (!exchange.call().succeeded()) {
      throw new IOException(statement + " failed: " + exchange.call().describe());
    }
    return exchange.rowsOrNone();
  }
}
