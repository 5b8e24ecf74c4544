package io.tallow.gateway.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tallow.gateway.connection.ConnectionLimiter;
import io.tallow.gateway.connection.ConnectionMemory;
import io.tallow.gateway.connection.ReadSizes;
import io.tallow.gateway.connection.TlsRecords;
import io.tallow.model.TallowException;
import io.tallow.wire.netty.DirectSocket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. It serves one request at a time, and stops reading while it does. */
final class HttpConnection extends ChannelInboundHandlerAdapter implements DirectSocket.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(5);
  private static final Duration BODY_LIMIT = Duration.ofSeconds(60);
  private static final long SLOW_ARRIVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final int SECONDS_BETWEEN_PROBES = 1;

  /** An idle connection is not charged for the target that it remembers. */
  private static final int LONGEST_KEPT_TARGET = 200;

  private static final int MOST_KEPT_PARAMETERS = 8;
  private static final byte[] NOTHING = new byte[0];

  private enum State {
    IDLE,
    RECEIVING,
    /** The request is refused. Its body is read and dropped, or the client might miss the reply. */
    DISCARDING,
    BUSY
  }

  private final HttpServer server;
  private final Channel channel;
  private final ResponseSender sender;
  private final ConnectionLimiter.Place place;
  private final ConnectionMemory.Account memory;
  private State state = State.IDLE;

  /** Bytes that came while the connection was busy. The socket is not read while there are any. */
  private byte[] unread = NOTHING;

  private int unreadStart;
  private @Nullable RequestHead head;
  private @Nullable BodyFraming framing;
  private @Nullable Target lastTarget;

  /** The request while it holds its body's memory, and while it is being answered. */
  private @Nullable HttpCall admitted;

  private @Nullable HttpCall answering;
  private long arrival;
  private long closesAt;
  private boolean hasLimit;
  private boolean keepAlive;
  private boolean reading;
  private boolean closed;

  /** From a request's end until its reply begins. */
  private boolean working;

  private boolean probing;

  /** The channel must have its TLS handler already, if it is to get one. */
  HttpConnection(
      HttpServer server,
      Channel channel,
      ConnectionLimiter.Place place,
      ConnectionMemory.Account memory) {
    this.place = place;
    this.server = server;
    this.channel = channel;
    this.memory = memory;
    sender = new ResponseSender(this, channel, DirectSocket.attach(channel, this), memory);
    channel.config().setRecvByteBufAllocator(new ReadSizes(this::paidFor));
    closeAfter(IDLE_LIMIT);
    // Sooner than channelInactive, which Netty puts behind the tasks that are already queued.
    channel.closeFuture().addListener(_ -> end());
  }

  /** Moving the limit sets no timer, since the server looks at all connections now and then. */
  void closeAfter(Duration limit) {
    closesAt = server.now() + limit.toNanos();
    hasLimit = true;
  }

  /** Stops the clock while it is the client that waits. */
  void pauseLimit() {
    hasLimit = false;
  }

  void closeIfOverdue(long now) {
    if (hasLimit && now - closesAt > 0) {
      channel.close();
    }
  }

  void closeWhenIdle() {
    keepAlive = false;
    if (state == State.IDLE) {
      channel.close();
    }
  }

  ConnectionLimiter.Place place() {
    return place;
  }

  ConnectionMemory.Account memory() {
    return memory;
  }

  @Override
  public int wantedBytes() {
    return unread.length > 0 ? 0 : Math.toIntExact(paidFor()) + ReadSizes.UNPAID_BYTES;
  }

  /** The bytes to come that go straight into the body, and may thus be read in bulk. */
  private long paidFor() {
    return state == State.RECEIVING
        ? Math.min(requireNonNull(framing).contentLeft(), ReadSizes.LARGEST_BYTES)
        : 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf arrived = (ByteBuf) message;
    int length = arrived.readableBytes();
    byte[] bytes = server.scratch(length);
    arrived.readBytes(bytes, 0, length).release();
    take(bytes, length);
  }

  @Override
  public void take(byte[] bytes, int length) {
    int next = unread.length == 0 ? read(bytes, 0, length) : 0;
    if (next < length && !closed) {
      int kept = unread.length - unreadStart;
      unread = Arrays.copyOfRange(unread, unreadStart, unread.length + length - next);
      unreadStart = 0;
      System.arraycopy(bytes, next, unread, kept, length - next);
      channel.config().setAutoRead(false);
    }
    noteWhatIsHeld();
  }

  private void readWhatIsHeld() {
    if (unread.length > 0) {
      unreadStart = read(unread, unreadStart, unread.length);
      if (unreadStart == unread.length) {
        unread = NOTHING;
        unreadStart = 0;
        channel.config().setAutoRead(true);
      }
    }
    noteWhatIsHeld();
  }

  private void noteWhatIsHeld() {
    memory.holdRequestOrClose(unread.length + (head == null ? 0 : head.heldBytes()));
    if (unread.length > 0) {
      probeLater();
    }
  }

  /** Reads until the connection is busy, and gives the position of the first byte that is left. */
  private int read(byte[] bytes, int start, int end) {
    reading = true;
    int next = start;
    try {
      while (next < end && state != State.BUSY && !closed) {
        next = state == State.IDLE ? readHead(bytes, next, end) : readBody(bytes, next, end);
      }
      return next;
    } catch (MalformedRequest malformed) {
      releaseBody();
      keepAlive = false;
      reply(malformed.response(), State.IDLE);
      return end;
    } finally {
      reading = false;
    }
  }

  private int readHead(byte[] bytes, int start, int end) {
    RequestHead request = head == null ? new RequestHead() : head;
    head = request;
    int next = request.read(bytes, start, end);
    memory.holdRequestOrClose(unread.length + request.heldBytes());
    if (request.isComplete() && !closed) {
      framing = new BodyFraming(request);
      keepAlive = request.keepsAlive();
      state = State.BUSY;
      arrival = server.now();
      CompletableFuture<HttpCall> call = server.admit(request, framing.declaredLength(), this);
      if (call.isDone() && !call.isCompletedExceptionally()) {
        begin(call.join(), null);
      } else {
        call.whenComplete(this::begin);
      }
    }
    return next;
  }

  /** A collector asks for the same target every time, so it is decoded once. */
  Target targetOf(RequestHead request) {
    Target target = lastTarget;
    if (target == null || !target.text.equals(request.target())) {
      target = new Target(request.target());
      boolean isSmall =
          target.text.length() <= LONGEST_KEPT_TARGET
              && target.parameters.size() <= MOST_KEPT_PARAMETERS;
      lastTarget = isSmall ? target : null;
    }
    return target;
  }

  private void begin(@Nullable HttpCall call, @Nullable Throwable failure) {
    boolean waitsForLeave = requireNonNull(head).expectsContinue();
    admitted = call;
    if (failure != null) {
      keepAlive &= !waitsForLeave;
      refuse(
          HttpRefusal.safeToRepeat(failure, isInfluxV2()),
          waitsForLeave ? State.IDLE : State.DISCARDING);
    } else if (closed) {
      releaseBody();
    } else {
      if (waitsForLeave) {
        sender.sendContinue();
      }
      enter(State.RECEIVING);
    }
  }

  private int readBody(byte[] bytes, int start, int end) {
    BodyFraming body = requireNonNull(framing);
    int content = body.skipToContent(bytes, start, end);
    int count = (int) Math.min(body.contentLeft(), end - content);
    body.tookContent(count);
    try {
      if (admitted != null) {
        admitted.body().append(bytes, content, count);
      }
    } catch (TallowException refusal) {
      releaseBody();
      refuse(HttpRefusal.safeToRepeat(refusal, isInfluxV2()), State.DISCARDING);
      return content + count;
    }
    if (body.hasEnded()) {
      enter(state);
    }
    return content + count;
  }

  /** Goes on to a state, or past it if there is no more of the body to read in it. */
  private void enter(State wanted) {
    endCall();
    boolean hasEnded = wanted == State.IDLE || requireNonNull(framing).hasEnded();
    if (hasEnded && wanted == State.RECEIVING) {
      state = State.BUSY;
      working = true;
      pauseLimit();
      answering = admitted;
      server.answer(requireNonNull(admitted), this);
    } else if (hasEnded && !keepAlive) {
      state = State.BUSY;
      channel.close();
    } else {
      state = hasEnded ? State.IDLE : wanted;
      head = hasEnded ? null : head;
      closeAfter(hasEnded ? IDLE_LIMIT : BODY_LIMIT);
    }
    if (!reading) {
      readWhatIsHeld();
    }
  }

  /** Takes the endpoint's reply, or else its failure. */
  void answered(@Nullable Response response, @Nullable Throwable failure) {
    HttpCall call = requireNonNull(admitted);
    releaseBody();
    if (response == null) {
      refuse(requireNonNull(failure), State.IDLE);
      return;
    }
    try {
      // What has changed nothing is refused, rather than broken off, if its reply finds no room.
      if (call.endpoint().onlyReads()) {
        call.principal().requireValid();
        memory.holdReply(response.content().remaining());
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
    server.refuse(failure, arrival, isInfluxV2()).thenAccept(response -> reply(response, next));
  }

  private boolean isInfluxV2() {
    return requireNonNull(head).isInfluxV2();
  }

  private void reply(Response response, State next) {
    RequestHead request = requireNonNull(head);
    state = State.BUSY;
    working = false;
    keepAlive &= server.keepsClient() && (!request.isOldVersion() || response.rest() == null);
    sender.leaveChargeUntil(answering == null ? null : answering.endOfCharge());
    sender.send(response, request, keepAlive, () -> enter(next));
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
    if (tookNanos < SLOW_ARRIVAL_NANOS || closed || !hasMoreBehind()) {
      return Duration.ZERO;
    }
    sender.sendEarlyByte(!requireNonNull(head).isOldVersion());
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
    if (working && !closed && hasMoreBehind()) {
      sender.sendEarlyByte(!requireNonNull(head).isOldVersion());
      probeLater();
    }
  }

  private boolean hasMoreBehind() {
    TlsRecords records = channel.pipeline().get(TlsRecords.class);
    return unread.length > 0 || (records != null && records.isWithinRecord());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("closing a client's connection", failure);
    context.close();
  }

  private void end() {
    closed = true;
    endCall();
    if (state == State.RECEIVING) {
      releaseBody();
    } else if (state == State.IDLE && !reading && unread.length == 0) {
      head = null;
      memory.noteRequestDropped();
    }
  }

  private void endCall() {
    HttpCall call = answering;
    answering = null;
    if (call != null) {
      call.end();
    }
  }

  private void releaseBody() {
    if (admitted != null) {
      admitted.job().close();
      admitted = null;
    }
  }
}
