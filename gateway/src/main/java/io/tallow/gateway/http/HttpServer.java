package io.tallow.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import io.tallow.gateway.connection.ConnectionLimiter;
import io.tallow.gateway.connection.ConnectionMemory;
import io.tallow.gateway.connection.Holding;
import io.tallow.gateway.connection.TlsRecords;
import io.tallow.gateway.query.Resources;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.Done;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sets up clients' connections, and decides from a request's head whether to read its body. */
public final class HttpServer extends ChannelInitializer<Channel> {
  private static final int MAX_CONNECTIONS = 20_000;
  private static final int MAX_SPARE_BYTES = 32 << 20;
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(5);

  /** Time for regular clients to send one more request, and for balancers to check the health. */
  private static final Duration NOTICE = Duration.ofSeconds(2);

  /** A long request gives up its place at the door, so this bounds how many a tenant has. */
  private static final int BYTES_PER_ADMIN_REQUEST = 64 << 10;

  private static final Duration EARLIEST_REFUSAL = Duration.ofSeconds(1);
  private static final int LONGEST_RETRY_AFTER_SECONDS = 2;

  private final Loop loop;
  private final SharedLoop turns;
  private final FirstTurns firstTurns;
  private final Rounds rounds;
  private final Endpoints endpoints;
  private final BrowserGuard guard;
  private final Authenticator authenticator;
  private final Door door;
  private final MemoryBudget bodies;
  private final ConnectionMemory accounts;
  private final SpareArrays spare;
  private final @Nullable SslContext tls;
  private final ConnectionLimiter places = new ConnectionLimiter(MAX_CONNECTIONS);
  private final Set<HttpConnection> connections = new LinkedHashSet<>();
  private final CompletableFuture<Done> drained = new CompletableFuture<>();
  private byte[] scratch = new byte[0];
  private long requests;
  private boolean sweeping;
  private BooleanSupplier fit = () -> true;
  private boolean stopping;
  private boolean draining;

  public HttpServer(
      Loop loop,
      Resources resources,
      MemoryBudget buffers,
      Endpoints endpoints,
      BrowserGuard guard,
      Authenticator authenticator,
      @Nullable SslContext tls) {
    this.loop = loop;
    this.turns = resources.loop();
    this.firstTurns = new FirstTurns(loop, turns);
    this.rounds = new Rounds(loop);
    this.door = resources.door();
    this.endpoints = endpoints;
    this.guard = guard;
    this.authenticator = authenticator;
    this.bodies = resources.bodies();
    this.accounts = new ConnectionMemory(buffers);
    this.spare = new SpareArrays(Math.min(bodies.largest() / 8, MAX_SPARE_BYTES));
    this.tls = tls;
  }

  @Override
  protected void initChannel(Channel channel) {
    ConnectionMemory.Account memory = accounts.of(channel);
    if (tls != null) {
      // Handshakes go to the workers, since all clients connect at once after a restart.
      channel
          .pipeline()
          .addLast(new TlsRecords(memory), tls.newHandler(channel.alloc(), loop.workers()));
    }
    var connection = new HttpConnection(this, channel, places.enter(channel), memory);
    connections.add(connection);
    channel
        .closeFuture()
        .addListener(_ -> {
          connections.remove(connection);
          checkDrained();
        });
    channel.pipeline().addLast(connection);
    if (!sweeping) {
      closeSlowClients();
    }
  }

  private void closeSlowClients() {
    long now = now();
    List.copyOf(connections).forEach(connection -> connection.closeIfOverdue(now));
    sweeping = !connections.isEmpty();
    if (sweeping) {
      loop.schedule(BETWEEN_SWEEPS, this::closeSlowClients);
    }
  }

  /** Gives an array that all connections share for what they have just read. */
  byte[] scratch(int length) {
    scratch = length > scratch.length ? new byte[length] : scratch;
    return scratch;
  }

  /**
   * Ends each connection after its next reply, and gives any clients time to go elsewhere. Call it
   * on the loop.
   */
  public CompletableFuture<?> giveNotice() {
    stopping = true;
    return connections.isEmpty() ? completedFuture(Done.DONE) : loop.sleep(NOTICE);
  }

  /** After the notice, ends the idle connections and waits for the rest. Call it on the loop. */
  public CompletableFuture<?> drain() {
    draining = true;
    List.copyOf(connections).forEach(HttpConnection::closeWhenIdle);
    checkDrained();
    return drained;
  }

  /** Has each reply close its connection unless the condition holds, so that clients move. */
  public void keepClientsWhile(BooleanSupplier condition) {
    fit = condition;
  }

  /** Ask it on the loop. */
  public boolean isStopping() {
    return stopping;
  }

  boolean keepsClient() {
    return !stopping && fit.getAsBoolean();
  }

  private void checkDrained() {
    if (draining && connections.isEmpty()) {
      drained.complete(Done.DONE);
    }
  }

  CompletableFuture<HttpCall> admit(RequestHead head, long declaredLength, HttpConnection from) {
    try {
      Target target = from.targetOf(head);
      guard.check(head, target.host == null ? head.header("Host") : target.host);
      var call =
          new HttpCall(endpoints.find(head.method(), target.path), head, target, declaredLength);
      if (!call.endpoint().needsCredentials()) {
        return admit(call, Principal.ANONYMOUS, from);
      }
      var principal = authenticator.authenticate(PresentedToken.in(head, target.parameters));
      return principal.isDone()
          ? admit(call, principal.join(), from)
          : Deadline.after(loop, Router.PATIENCE)
              .bound(principal, "no coordinator answered in time")
              .thenCompose(who -> admit(call, who, from));
    } catch (RuntimeException refusal) {
      return failedFuture(refusal);
    }
  }

  /** A body is read only once there is memory for it, and TCP holds the client back meanwhile. */
  private CompletableFuture<HttpCall> admit(HttpCall call, Principal who, HttpConnection from) {
    Endpoint endpoint = call.endpoint();
    String tenant = endpoint.needsCredentials() ? who.tenant(call.database()) : Holding.STRANGERS;
    if (endpoint.needsCredentials()) {
      from.place().takeFor(who.tenant(null));
    }
    from.memory().chargeTo(tenant);
    Job job = new Job(loop, tenant, ++requests, bodies);
    job.received(call.declaredLength());
    var body = new BodyBuffer(job.memory(), spare, endpoint.maxBodyBytes());
    call.admit(who, job, body, turns);
    endpoint.permission().accept(call);
    CompletableFuture<?> room = body.reserveWhenFree(call.declaredLength());
    if (room.isDone()) {
      room.join();
      return completedFuture(call);
    }
    Loop.Timer limit = loop.schedule(Door.LONGEST_WAIT, () -> job.stop(bodies.full()));
    return loop.adopt(room)
        .whenComplete((_, _) -> {
          limit.cancel();
          job.heldUp(loop.nanoTime() - job.arrival());
          if (job.isStopped()) {
            job.close();
          }
        })
        .thenApply(_ -> {
          job.check();
          return call;
        });
  }

  /**
   * Gives the reply to a request that has failed. A quick refusal would invite a quick retry, so
   * one for overload comes late, and spreads the clients out.
   */
  CompletableFuture<Response> refuse(Throwable failure, long arrival, boolean asInfluxV2) {
    Response response = Response.of(failure, asInfluxV2);
    Throwable cause = TallowException.unwrap(failure);
    if (!((cause instanceof HttpRefusal ? cause.getCause() : cause)
            instanceof TallowException error)
        || error.code() != ErrorCode.OVERLOADED) {
      return completedFuture(response);
    }
    String seconds = Integer.toString(1 + loop.random().nextInt(LONGEST_RETRY_AFTER_SECONDS));
    Response refusal = response.with(Response.RETRY_AFTER, seconds);
    Duration early = EARLIEST_REFUSAL.minusNanos(now() - arrival);
    return early.isPositive()
        ? loop.sleep(early).thenApply(_ -> refusal)
        : completedFuture(refusal);
  }

  long now() {
    return loop.nanoTime();
  }

  /**
   * Runs the endpoint in the request's turn. The socket is first read to its end, so that a request
   * whose client has already left is not begun.
   */
  void answer(HttpCall call, HttpConnection from) {
    if (call.endpoint().kind() != Endpoint.Kind.ADMIN) {
      long readAt = now();
      loop.execute(() -> runAfterAnyReset(call, from, rounds.lostSince(readAt), from::answered));
      return;
    }
    door.admitAdmin(call.job())
        .thenApply(pass -> charged(call.job(), pass))
        .whenCompleteAsync(
            (pass, refusal) -> {
              if (refusal != null) {
                from.answered(null, HttpRefusal.safeToRepeat(refusal, false));
                return;
              }
              runAfterAnyReset(
                  call,
                  from,
                  0,
                  (response, failure) -> {
                    pass.leave();
                    from.answered(response, failure);
                  });
            },
            loop);
  }

  private static Door.Pass charged(Job job, Door.Pass pass) {
    try {
      job.memory().charge(BYTES_PER_ADMIN_REQUEST);
      return pass;
    } catch (TallowException full) {
      pass.leave();
      throw full;
    }
  }

  private void runAfterAnyReset(
      HttpCall call,
      HttpConnection from,
      long lostNanos,
      BiConsumer<@Nullable Response, @Nullable Throwable> then) {
    Duration wait = call.endpoint().onlyReads() ? Duration.ZERO : from.probeIfHangUpMayHide();
    if (wait.isZero()) {
      firstTurns.run(call, lostNanos, then);
    } else {
      // The wait does not use up the request's patience, or a slow client could never write.
      var _ = loop.schedule(wait, () -> firstTurns.run(call, lostNanos, then));
    }
  }

  /** Decodes a query or a form, and names the fault in a malformed one. */
  public static Map<String, List<String>> parametersOf(QueryStringDecoder encoded) {
    try {
      return encoded.parameters();
    } catch (IllegalArgumentException _) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "a parameter has a malformed percent escape");
    }
  }
}
