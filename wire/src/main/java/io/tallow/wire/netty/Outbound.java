package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CallFailure.Kind;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Loop;
import java.net.ConnectException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection to another node, and the calls in flight on it. Once closed it stays closed. */
final class Outbound extends Link {
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(10);

  /** No limit, but short enough that deadlines can be subtracted. */
  private static final long LONGEST_CALL_NANOS = Long.MAX_VALUE / 4;

  private final Transport transport;
  private final NettyLoop loop;
  private final CallTimeouts timeouts;
  private final Address peer;
  private final Runnable onClose;
  private final CompletableFuture<Hello> greeting = new CompletableFuture<>();
  private final LongObjectMap<Call<?>> calls = new LongObjectHashMap<>();

  /** Frames by call id, held back until the peer is known to belong to this cluster. */
  private final Map<Long, ByteBuf> unsent = new LinkedHashMap<>();

  private long unsentBytes;
  private long nextCallId;
  private long usedAt;
  private @Nullable Channel greeted;
  private boolean closed;

  /** One call, and the future of its reply. */
  private final class Call<R> extends CompletableFuture<R> implements CallTimeouts.Call {
    private final long id;
    private final Class<?> requestType;
    private final boolean cancellable;
    private final long deadline;
    private final Chain.Link<?> watch;

    Call(long id, Request<R> request, Duration timeout) {
      this.id = id;
      requestType = request.getClass();
      cancellable = request.cancellable();
      deadline =
          loop.nanoTime() + Math.min(TimeUnit.NANOSECONDS.convert(timeout), LONGEST_CALL_NANOS);
      watch = timeouts.watch(this);
    }

    void answer(ByteBuf frame) {
      watch.remove();
      try {
        complete(Frames.readReply(frame, requestType));
      } catch (RuntimeException failure) {
        completeExceptionally(TallowException.of(failure));
      }
    }

    void fail(CallFailure failure) {
      watch.remove();
      completeExceptionally(failure);
    }

    @Override
    public long deadline() {
      return deadline;
    }

    @Override
    public void expire() {
      if (calls.remove(id) == null) {
        return;
      }
      ByteBuf frame = unsent.remove(id);
      if (frame != null) {
        unsentBytes -= frame.readableBytes();
        frame.release();
      } else if (cancellable && greeted != null) {
        send(Frames.cancel(greeted.alloc(), id));
      }
      fail(new CallFailure(frame == null ? Kind.TIMED_OUT : Kind.UNSENT, peer));
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      boolean cancelled = super.cancel(mayInterruptIfRunning);
      if (cancelled && cancellable) {
        expire();
      }
      return cancelled;
    }
  }

  Outbound(
      Transport transport, NettyLoop loop, CallTimeouts timeouts, Address peer, Runnable onClose) {
    this.timeouts = timeouts;
    this.transport = transport;
    this.loop = loop;
    this.peer = peer;
    this.onClose = onClose;
  }

  /** Connects, and returns what the peer says about itself. */
  CompletableFuture<Hello> open() {
    loop.offload(() -> InetAddress.getByName(peer.host()))
        .thenAccept(this::connect)
        .exceptionally(failure -> {
          transport.complain(peer.toString(), TallowException.unwrap(failure).toString());
          close(Kind.UNSENT);
          return null;
        });
    return greeting;
  }

  <R> CompletableFuture<R> call(Request<R> request, Duration timeout) {
    if (greeted == null ? unsentBytes > Sockets.MAX_QUEUED_BYTES : !greeted.isWritable()) {
      return failLater(new CallFailure(Kind.UNSENT, peer));
    }
    long id = nextCallId++;
    ByteBuf frame;
    try {
      frame =
          Frames.request(greeted == null ? ByteBufAllocator.DEFAULT : greeted.alloc(), id, request);
    } catch (RuntimeException unencodable) {
      return failLater(TallowException.of(unencodable));
    }
    Call<R> reply = new Call<>(id, request, timeout);
    calls.put(id, reply);
    if (greeted == null) {
      unsent.put(id, frame);
      unsentBytes += frame.readableBytes();
    } else if (request.urgent()) {
      sendNow(frame);
    } else {
      send(frame);
    }
    return reply;
  }

  void noteUse() {
    usedAt = loop.nanoTime();
  }

  boolean wasLastUsedBefore(Duration ago) {
    return loop.nanoTime() - usedAt >= ago.toNanos();
  }

  /** It is forgotten at once, so that no new call is lost with it. */
  void closeUnlessCalling() {
    if (greeted != null && calls.isEmpty()) {
      close(Kind.UNSENT);
      disconnect();
    }
  }

  void disconnect() {
    if (greeted != null) {
      greeted.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(transport.hello(true).toFrame(context.alloc()));
    Loop.Timer limit = loop.schedule(GREETING_LIMIT, context::close);
    greeting.whenComplete((_, _) -> limit.cancel());
  }

  @Override
  void receive(ChannelHandlerContext context, ByteBuf frame) {
    if (!greeting.isDone()) {
      greet(context.channel(), Hello.read(frame));
      return;
    }
    Call<?> call = calls.remove(Frames.readCallId(frame));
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
    ChannelFuture connecting =
        Sockets.client(loop)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    transport.credentials().ifPresent(tls -> tls.secureOutbound(channel));
                    channel.pipeline().addLast(Outbound.this);
                  }
                })
            .connect(host, peer.port());
    connecting.addListener(result -> {
      if (!result.isSuccess()) {
        close(isRefusal(result.cause()) ? Kind.REFUSED : Kind.UNSENT);
      }
    });
  }

  /** Time-outs and unreachable networks are ConnectExceptions too, and prove nothing. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException
        && String.valueOf(failure.getMessage()).contains("Connection refused");
  }

  private void greet(Channel channel, Hello theirs) {
    if (transport.accepts(peer.toString(), theirs) && theirs.serving()) {
      greeted = channel;
      unsent.values().forEach(this::send);
      unsent.clear();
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
    unsent.values().forEach(ByteBuf::release);
    unsent.clear();
    List<Call<?>> failed = List.copyOf(calls.values());
    calls.clear();
    var failure = new CallFailure(kind, peer);
    greeting.completeExceptionally(failure);
    for (Call<?> call : failed) {
      call.fail(failure);
    }
  }

  private <R> CompletableFuture<R> failLater(RuntimeException failure) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    loop.execute(() -> reply.completeExceptionally(failure));
    return reply;
  }
}
