package io.tallow.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tallow.gateway.connection.ConnectionLimiter;
import io.tallow.gateway.connection.HeaderMemory;
import io.tallow.gateway.connection.Intake;
import io.tallow.gateway.connection.TlsRecords;
import io.tallow.gateway.http.HttpServer.Admitted;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. It serves one request at a time, and stops reading while it does. */
final class HttpConnection extends ChannelInboundHandlerAdapter implements Intake.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(5);
  private static final Duration BODY_LIMIT = Duration.ofSeconds(60);
  private static final Duration SLOW_ARRIVAL = Duration.ofMillis(100);
  private static final int SECONDS_BETWEEN_PROBES = 1;

  private enum State {
    IDLE,
    RECEIVING,
    /** The request is refused. Its body is read and dropped, or the client might miss the reply. */
    DISCARDING,
    BUSY
  }

  private final HttpServer server;
  private final Channel channel;
  private final Watchdog watchdog;
  private final ResponseSender sender;
  private final ConnectionLimiter.Place place;
  private final Intake intake;
  private final RequestFraming framing = new RequestFraming();
  private final HeaderMemory.Head head;

  /** The end of a request without a body is decoded together with its head. */
  private final Queue<HttpObject> backlog = new ArrayDeque<>(2);

  private State state = State.IDLE;
  private @Nullable Admitted admitted;
  private @Nullable HttpCall answering;
  private long arrival;
  private boolean keepAlive;
  private boolean readsChunks;
  private boolean influxV2;
  private boolean takingBacklog;

  /** From a request's end until its reply begins. */
  private boolean working;

  private boolean probing;

  HttpConnection(
      HttpServer server,
      Channel channel,
      ConnectionLimiter.Place place,
      HeaderMemory.Head head,
      MemoryBudget buffers) {
    this.place = place;
    this.server = server;
    this.channel = channel;
    watchdog = new Watchdog(channel);
    sender = new ResponseSender(channel, watchdog, buffers);
    intake = new Intake(channel, buffers, 0, this);
    this.head = head;
    watchdog.closeAfter(IDLE_LIMIT);
    // Sooner than channelInactive, which Netty puts behind the tasks that are already queued.
    channel.closeFuture().addListener(_ -> endCall());
  }

  Intake intake() {
    return intake;
  }

  @Override
  public int wanted(ByteBuf arrived) {
    return switch (state) {
      case BUSY -> {
        probeLater();
        yield 0;
      }
      case RECEIVING, DISCARDING -> framing.ofBody(arrived);
      case IDLE -> {
        int length = framing.ofHead(arrived);
        head.holdOrClose(framing.headBytes());
        yield channel.isOpen() ? length : 0;
      }
    };
  }

  @Override
  public long paidFor() {
    return state == State.RECEIVING ? framing.bodyLeft() : 0;
  }

  ConnectionLimiter.Place place() {
    return place;
  }

  void chargeTo(String tenant) {
    intake.chargeTo(tenant);
    head.chargeTo(tenant);
    sender.chargeTo(tenant);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    takeBacklog();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    if (state == State.RECEIVING) {
      releaseBody();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("closing a client's connection", failure);
    context.close();
  }

  /**
   * The client may have died while a slow request arrived, and its hang-up would wait behind the
   * next one (S9). Gives how long the request must wait for the reset that this would then provoke.
   *
   * <p>The round trip is unknown, so the request waits as long as it took to arrive. Either the
   * reset comes in that time, or the request was no slower than one round trip.
   */
  Duration probeIfHangUpMayHide() {
    long tookNanos = server.now() - arrival;
    if (tookNanos < SLOW_ARRIVAL.toNanos() || !channel.isOpen() || !hasMoreBehind()) {
      return Duration.ZERO;
    }
    EarlyBytes.sendNext(channel, readsChunks);
    return Duration.ofNanos(tookNanos);
  }

  /** While a request runs, a hang-up can wait behind those that are held back (S9). */
  private void probeLater() {
    if (working && !probing) {
      probing = true;
      var _ = channel.eventLoop().schedule(this::probe, SECONDS_BETWEEN_PROBES, TimeUnit.SECONDS);
    }
  }

  private void probe() {
    probing = false;
    if (working && channel.isOpen() && hasMoreBehind()) {
      EarlyBytes.sendNext(channel, readsChunks);
      probeLater();
    }
  }

  private boolean hasMoreBehind() {
    TlsRecords records = channel.pipeline().get(TlsRecords.class);
    return !channel.config().isAutoRead() || (records != null && records.isWithinRecord());
  }

  void closeWhenIdle() {
    keepAlive = false;
    if (state == State.IDLE) {
      channel.close();
    }
  }

  private void takeBacklog() {
    if (takingBacklog) {
      return;
    }
    takingBacklog = true;
    while (state != State.BUSY && !backlog.isEmpty()) {
      HttpObject message = backlog.remove();
      try {
        take(message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    takingBacklog = false;
    intake.feed();
  }

  private void take(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      String cause = "malformed HTTP: " + message.decoderResult().cause().getMessage();
      releaseBody();
      keepAlive = false;
      reply(Response.error(ErrorCode.INVALID_VALUE, cause), State.IDLE);
    } else if (message instanceof HttpRequest request) {
      keepAlive = HttpUtil.isKeepAlive(request);
      readsChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
      influxV2 = request.uri().startsWith("/api/v2/");
      state = State.BUSY;
      arrival = server.now();
      framing.beginBody(request);
      server.admit(request, this).whenComplete((entry, failure) -> begin(request, entry, failure));
    } else if (message instanceof HttpContent content) {
      receive(content);
    }
  }

  private void begin(HttpRequest request, @Nullable Admitted entry, @Nullable Throwable failure) {
    boolean waitsForLeave = HttpUtil.is100ContinueExpected(request);
    admitted = entry;
    if (failure != null) {
      keepAlive &= !waitsForLeave;
      refuse(
          HttpRefusal.safeToRepeat(failure, influxV2),
          waitsForLeave ? State.IDLE : State.DISCARDING);
    } else if (channel.isActive()) {
      if (waitsForLeave) {
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
      enter(State.RECEIVING);
    } else {
      releaseBody();
    }
  }

  private void receive(HttpContent content) {
    boolean last = content instanceof LastHttpContent;
    Admitted request = admitted;
    if (request == null) {
      if (last) {
        enter(State.IDLE);
      }
      return;
    }
    try {
      request.call().body().append(content.content());
    } catch (TallowException refusal) {
      releaseBody();
      refuse(HttpRefusal.safeToRepeat(refusal, influxV2), last ? State.IDLE : State.DISCARDING);
      return;
    }
    if (last) {
      state = State.BUSY;
      working = true;
      watchdog.pause();
      answering = request.call();
      server
          .answer(request, this)
          .whenComplete((response, failure) -> {
            releaseBody();
            if (failure == null) {
              answer(request, response);
            } else {
              refuse(failure, State.IDLE);
            }
          });
    }
  }

  /** What has changed nothing is refused, rather than broken off, if its reply finds no room. */
  private void answer(Admitted request, Response response) {
    try {
      if (request.endpoint().onlyReads()) {
        request.call().principal().requireValid();
        sender.reserve(response);
      }
    } catch (TallowException refusal) {
      refuse(refusal, State.IDLE);
      return;
    }
    reply(response, State.IDLE);
  }

  private void refuse(Throwable failure, State next) {
    state = State.BUSY;
    // The reply may come late, and the call's body is no longer charged to anyone.
    endCall();
    server.refuse(failure, arrival, influxV2).thenAccept(response -> reply(response, next));
  }

  private void reply(Response response, State next) {
    state = State.BUSY;
    working = false;
    keepAlive &= server.keepsClient() && (readsChunks || response.rest() == null);
    sender.leaveChargeUntil(answering == null ? null : answering.endOfCharge());
    sender.send(response, keepAlive, readsChunks, () -> enter(next));
  }

  private void endCall() {
    if (answering != null) {
      answering.end();
      answering = null;
    }
  }

  private void enter(State next) {
    endCall();
    if (next == State.IDLE && !keepAlive) {
      state = State.BUSY;
      channel.close();
      return;
    }
    state = next;
    if (next == State.IDLE) {
      framing.endRequest();
      head.holdOrClose(framing.headBytes());
    }
    watchdog.closeAfter(next == State.IDLE ? IDLE_LIMIT : BODY_LIMIT);
    takeBacklog();
  }

  private void releaseBody() {
    if (admitted != null) {
      admitted.call().job().close();
      admitted = null;
    }
  }
}
