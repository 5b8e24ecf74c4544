package io.tallow.wire.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.NetUtil;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CallFailure.Kind;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Sink;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Loop;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection to another node, and the calls in flight on it. Once closed it stays closed.
 *
 * <p>If it cannot be opened, its calls go to a <em>stand-in</em>, where there is one: another
 * connection to that node, which is open already. A host may take no new connections for long, as
 * when its firewall's table is full.
 */
final class Outbound extends Link implements KeepAlives.Connection {
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(10);

  private final Transport transport;
  private final NettyLoop loop;

  private final Address peer;
  private final Traffic traffic;
  private final KeepAlives keepAlives;
  private final Runnable onClose;
  private final Supplier<@Nullable Outbound> standIn;
  private final CompletableFuture<Hello> greeting = new CompletableFuture<>();
  private final LongObjectMap<Call<?>> calls = new LongObjectHashMap<>();

  /** Frames by call id, held back until the peer is known to belong to this cluster. */
  private final Map<Long, Sink> unsent = new LinkedHashMap<>();

  private long unsentBytes;
  private long nextCallId;
  private long usedAt;
  private long sentAt;
  private KeepAlives.@Nullable Kept kept;
  private @Nullable Channel greeted;
  private boolean closed;
  private boolean isInDoubt;

  /** One call that awaits its reply, and the timer of its deadline. */
  private final class Call<R> extends Timers.Entry implements Destination.Sent {
    private final long id;
    private final Class<?> requestType;
    private final boolean cancellable;

    private final Destination.Receiver<R> receiver;
    private final long deadline;
    private boolean ended;

    /** Only until it has been sent. */
    private @Nullable Request<R> request;

    private Destination.@Nullable Sent elsewhere;

    Call(long id, Request<R> request, long deadline, Destination.Receiver<R> receiver) {
      this.id = id;

      this.receiver = receiver;
      this.deadline = deadline;
      this.request = greeted == null ? request : null;
      requestType = request.getClass();
      cancellable = request.cancellable();
      loop.timers.add(this, deadline);
    }

    void answer(Frame frame) {
      end();
      R reply;
      try {
        reply = Frames.readReply(frame, requestType);
      } catch (RuntimeException failure) {
        receiver.failed(TallowException.of(failure));
        return;
      }
      receiver.answered(reply);
    }

    void fail(CallFailure failure) {
      if (end()) {
        receiver.failed(failure);
      }
    }

    void moveTo(Outbound other) {
      if (end()) {
        elsewhere = other.call(requireNonNull(request), loop.nanoTime(), deadline, receiver);
      }
    }

    /** Gives false if the call has ended already. */
    private boolean end() {
      boolean wasOpen = !ended;
      ended = true;
      loop.timers.remove(this);
      return wasOpen;
    }

    /** The loop may have been held up since it last read its sockets, with the reply waiting. */
    @Override
    public void run() {
      loop.afterPoll(this::expire);
    }

    private void expire() {
      Kind kind = unsent.containsKey(id) ? Kind.UNSENT : Kind.TIMED_OUT;
      if (withdraw()) {
        receiver.failed(new CallFailure(kind, peer));
      }
    }

    @Override
    public void cancel() {
      if (elsewhere != null) {
        elsewhere.cancel();
      }
      withdraw();
    }

    private boolean withdraw() {
      if (!end()) {
        return false;
      }
      calls.remove(id);
      Sink frame = unsent.remove(id);
      if (frame != null) {
        unsentBytes -= frame.totalBytes();
      } else if (cancellable && greeted != null) {
        send(Frames.cancel(greeted.alloc(), id));
      }
      return true;
    }
  }

  private @Nullable InetSocketAddress source;

  Outbound(
      Transport transport,
      NettyLoop loop,
      Address peer,
      Traffic traffic,
      KeepAlives keepAlives,
      Runnable onClose,
      Supplier<@Nullable Outbound> standIn) {
    this.standIn = standIn;
    this.transport = transport;
    this.loop = loop;
    this.peer = peer;
    this.traffic = traffic;
    this.keepAlives = keepAlives;
    this.onClose = onClose;
  }

  /** After a connection that could not be opened, no call waits for the next. */
  void open(@Nullable InetSocketAddress from, boolean hasLastFailed) {
    isInDoubt = hasLastFailed;
    source = from;
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(peer.host());
    // Never at once, since the caller has yet to add its call.
    (literal == null
            ? loop.offload(() -> InetAddress.getByName(peer.host()))
            : CompletableFuture.supplyAsync(() -> literal, loop))
        .thenAccept(this::connect)
        .exceptionally(failure -> {
          transport.complain(peer.toString(), TallowException.unwrap(failure).toString());
          close(Kind.UNSENT);
          return null;
        });
  }

  /** What the peer says about itself. */
  CompletableFuture<Hello> greeting() {
    return greeting.copy();
  }

  <R> Destination.Sent call(
      Request<R> request, long now, long deadline, Destination.Receiver<R> receiver) {
    usedAt = now;
    Outbound other = isInDoubt && greeted == null ? standIn.get() : null;
    if (other != null) {
      return other.call(request, now, deadline, receiver);
    }
    if (greeted == null ? unsentBytes > Sockets.MAX_QUEUED_BYTES : !isWritable()) {
      return failLater(new CallFailure(Kind.UNSENT, peer), receiver);
    }
    long id = nextCallId++;
    Sink frame;
    try {
      frame = Frames.request(id, request);
    } catch (RuntimeException unencodable) {
      return failLater(TallowException.of(unencodable), receiver);
    }
    Call<R> call = new Call<>(id, request, deadline, receiver);
    calls.put(id, call);
    if (greeted == null) {
      unsent.put(id, frame);
      unsentBytes += frame.totalBytes();
    } else if (request.urgent()) {
      sendNow(frame);
    } else {
      send(frame);
    }
    noteCalls(now);
    return call;
  }

  private void noteCalls(long now) {
    sentAt = now;
    if (kept != null && traffic != Traffic.USUAL) {
      kept.watchCalls();
    }
  }

  @Override
  public boolean hasCalls() {
    return !calls.isEmpty();
  }

  @Override
  public long sentAt() {
    return sentAt;
  }

  /** Every release ignores the cancelling of a call that was never made. */
  @Override
  public void sendKeepAlive() {
    sentAt = loop.nanoTime();
    send(Frames.cancel(requireNonNull(greeted).alloc(), nextCallId++));
  }

  void noteUse() {
    usedAt = loop.nanoTime();
  }

  long usedAt() {
    return usedAt;
  }

  boolean wasGreeted() {
    return greeted != null;
  }

  boolean isClosed() {
    return closed;
  }

  /** It is forgotten at once, so that no new call is lost with it. */
  void closeUnlessCalling() {
    if (greeted != null && calls.isEmpty()) {
      close(Kind.UNSENT);
      greeted.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(transport.hello(traffic != Traffic.APPENDS).toFrame(context.alloc()));
    Sockets.awaitGreeting(context.channel(), true);
    Loop.Timer limit = loop.schedule(GREETING_LIMIT, context::close);
    greeting.whenComplete((_, _) -> limit.cancel());
  }

  @Override
  void receive(ChannelHandlerContext context, Frame frame) {
    if (greeted == null && !greeting.isDone()) {
      greet(context.channel(), Hello.read(frame));
      return;
    }
    Call<?> call = calls.remove(frame.callId());
    if (call != null) {
      call.answer(frame);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(greeted == null ? Kind.UNSENT : Kind.LOST);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    transport.connectionFailed(peer.toString(), failure);
    context.close();
  }

  private void connect(InetAddress host) {
    Channel channel = Sockets.client(loop);
    loop.eventLoop()
        .register(channel)
        .addListener(registered -> {
          if (registered.isSuccess()) {
            dial(channel, new InetSocketAddress(host, peer.port()));
          } else {
            loop.execute(() -> close(Kind.UNSENT));
          }
        });
  }

  private void dial(Channel channel, InetSocketAddress to) {
    ChannelPromise connected = channel.newPromise();
    connected.addListener(result -> {
      if (!result.isSuccess()) {
        channel.close();
        loop.execute(() -> close(isRefusal(result.cause()) ? Kind.REFUSED : Kind.UNSENT));
      }
    });
    try {
      transport.credentials().ifPresent(tls -> tls.secureOutbound(channel));
      channel.pipeline().addLast(this).connect(to, source, connected);
    } catch (RuntimeException failure) {
      connected.tryFailure(failure);
    }
  }

  /** Time-outs and unreachable networks are ConnectExceptions too, and prove nothing. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException
        && String.valueOf(failure.getMessage()).contains("Connection refused");
  }

  private void greet(Channel channel, Hello theirs) {
    if (transport.accepts(peer.toString(), theirs) && theirs.serving()) {
      greeted = channel;
      Sockets.awaitGreeting(channel, false);
      calls.values().forEach(call -> call.request = null);
      useSocket(theirs, transport.stamp());
      unsent.values().forEach(this::send);
      unsent.clear();
      kept = keepAlives.keep(peer.host(), this);
      noteCalls(loop.nanoTime());
    } else {
      channel.close();
    }
    greeting.complete(theirs);
  }

  private void close(Kind kind) {
    if (closed) {
      return;
    }
    closed = true;
    onClose.run();
    if (kept != null) {
      kept.closed();
    }
    unsent.clear();
    List<Call<?>> failed = List.copyOf(calls.values());
    calls.clear();
    var failure = new CallFailure(kind, peer);
    greeting.completeExceptionally(failure);
    Outbound other = greeted == null ? standIn.get() : null;
    for (Call<?> call : failed) {
      if (other == null) {
        call.fail(failure);
      } else {
        call.moveTo(other);
      }
    }
  }

  private <R> Destination.Sent failLater(
      RuntimeException failure, Destination.Receiver<R> receiver) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    loop.execute(() -> reply.completeExceptionally(failure));
    return Destination.adapt(reply, receiver);
  }
}
