package io.tallow.bench.load;

import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** All of a cluster's gateways, used as a client would: it retries, and avoids silent ones. */
public final class Gateways implements AutoCloseable {
  private static final Pattern NUMBERS = Pattern.compile("(?<=[ :a-z-])(?<!HTTP )\\d+\\b");
  private static final long HEALTH_CHECK_GAP = 50_000;

  private static final Duration DOUBT_AFTER = Duration.ofMillis(150);
  private static final int MOST_COPIES = 4;

  private final List<Gateway> gateways;
  private final Map<String, Long> retries = new ConcurrentHashMap<>();
  private final LongAdder refusals = new LongAdder();

  public Gateways(List<Endpoint> endpoints) {
    this.gateways = endpoints.stream().map(Gateway::new).toList();
  }

  /** How many tries met a 503, a time-out or a broken connection. */
  public long retries() {
    return retries.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Until that is undone, this gateway's 503s are counted apart from the survivors'. */
  public Closeable strike(int index) {
    Gateway gateway = gateways.get(index);
    gateway.struckUntil = Long.MAX_VALUE;
    return () -> gateway.struckUntil = Clock.now();
  }

  /** How many tries met a 503 at a gateway that no fault had struck. */
  public long refusals() {
    return refusals.sum();
  }

  /** How often each failure, with its numbers left out, made a client try again. */
  public Map<String, Long> retriesByCause() {
    return Map.copyOf(retries);
  }

  /** Returns the first reply that is not temporary. Prefers the gateway that the lane picks. */
  public Reply send(int lane, Request request, Manners manners) throws IOException {
    return send(lane, request, manners, _ -> {});
  }

  public Reply send(Request request, Manners manners) throws IOException {
    return send(randomLane(), request, manners);
  }

  public Reply send(Request request) throws IOException {
    return send(request, Manners.PATIENT);
  }

  /**
   * Does not wait for a time-out: while the reply is overdue and its gateway ignores pings too, the
   * request also goes to another. It must be harmless to repeat.
   */
  public Future<Reply> sendImpatiently(Request request) {
    var first = new CompletableFuture<Reply>();
    Parallel.start(() -> {
      for (int copy = 0; copy < MOST_COPIES && !first.isDone(); copy++) {
        var asked = new AtomicReference<@Nullable Gateway>();
        Thread.startVirtualThread(() -> complete(first, request, asked));
        do {
          Pause.sleep(DOUBT_AFTER);
        } while (!first.isDone() && answersPing(asked.get()));
      }
      return first;
    });
    return first;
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
    gateways.forEach(gateway -> gateway.endpoint.close());
  }

  private Reply send(int lane, Request request, Manners manners, Consumer<Gateway> onTry)
      throws IOException {
    long start = Clock.now();
    long deadline = start + manners.patience();
    for (int attempt = 0, unanswered = 0; ; attempt++) {
      Gateway gateway = choose(lane + attempt);
      onTry.accept(gateway);
      String failure;
      long pause;
      long triedAt = Clock.now();
      try {
        Reply reply = gateway.endpoint.post(request, Math.ceilDiv(deadline - Clock.now(), 1000));
        if (!reply.retryable()) {
          return reply;
        }
        if (triedAt < gateway.struckUntil) {
          failure = "a refusal by a gateway that was struck";
        } else {
          refusals.increment();
          failure = reply.toString();
        }
        pause = manners.pauseAfterRefusal(reply, Clock.now() - start);
      } catch (IOException lost) {
        gateway.avoid();
        failure = String.valueOf(lost.getMessage());
        pause = manners.pauseAfterNoReply(++unanswered, Clock.now() - start);
      }
      if (manners.equals(Manners.PROBE)) System.out.println("try " + triedAt / 1000 + " " + (Clock.now() - triedAt) / 1000 + " " + NUMBERS.matcher(failure).replaceAll("N").replace(" ", "_"));
      retries.merge(NUMBERS.matcher(failure).replaceAll("N"), 1L, Long::sum);
      Clock.sleepUntil(Math.min(deadline, Clock.now() + pause));
      if (Clock.now() >= deadline) {
        throw new GaveUpException(
            "gave up after " + manners.patience() / Clock.SECOND + " s: " + failure);
      }
    }
  }

  private void complete(
      CompletableFuture<Reply> first, Request request, AtomicReference<@Nullable Gateway> asked) {
    try {
      first.complete(send(randomLane(), request, Manners.PROBE, asked::set));
    } catch (IOException failure) {
      first.completeExceptionally(failure);
    }
  }

  private static boolean answersPing(@Nullable Gateway gateway) {
    if (gateway == null
        || gateway
            .ping()
            .copy()
            .completeOnTimeout(false, DOUBT_AFTER.toMillis(), TimeUnit.MILLISECONDS)
            .join()) {
      return true;
    }
    gateway.avoid();
    return false;
  }

  private Gateway choose(int lane) {
    Gateway preferred = gateways.get(Math.floorMod(lane, gateways.size()));
    List<Gateway> others =
        preferred.isUsable() ? List.of() : gateways.stream().filter(Gateway::isUsable).toList();
    // The next in the list would get the whole share of a host's gateways on top of its own.
    return others.isEmpty()
        ? preferred
        : others.get(Math.floorMod(lane / gateways.size(), others.size()));
  }

  private int randomLane() {
    return ThreadLocalRandom.current().nextInt(1 << 30);
  }

  /** One that has failed, or may be stopping, is avoided until it passes its health check. */
  private static final class Gateway {
    private final Endpoint endpoint;
    private volatile boolean avoided;
    private volatile long checked;
    private volatile long struckUntil;
    private CompletableFuture<Boolean> ping = CompletableFuture.completedFuture(true);

    Gateway(Endpoint endpoint) {
      this.endpoint = endpoint;
      endpoint.onFarewell(this::avoid);
    }

    void avoid() {
      avoided = true;
    }

    boolean isUsable() {
      if (avoided && Clock.now() - checked > HEALTH_CHECK_GAP) {
        checked = Clock.now();
        ping();
      }
      return !avoided;
    }

    /** Callers share the ping that is under way. */
    synchronized CompletableFuture<Boolean> ping() {
      if (ping.isDone()) {
        ping = CompletableFuture.supplyAsync(this::isHealthy, Thread::startVirtualThread);
      }
      return ping;
    }

    private boolean isHealthy() {
      try {
        avoided = !endpoint.get("/health").succeeded();
      } catch (IOException unreachable) {
        avoided = true;
      }
      return !avoided;
    }
  }
}
