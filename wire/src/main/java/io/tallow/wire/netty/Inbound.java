package io.tallow.wire.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Request;
import io.tallow.wire.SharedReply;
import io.tallow.wire.layout.Sink;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Answers the calls that arrive on one connection from another node. */
final class Inbound extends Link {
  private final Transport transport;
  private final NettyNetwork network;
  private final LongObjectMap<CompletableFuture<?>> cancellable = new LongObjectHashMap<>();
  private final UnsentReplies.Share unsent;
  private State state = State.NEW;

  private enum State {
    NEW,
    ACCEPTED,
    REFUSED
  }

  Inbound(Transport transport, NettyNetwork network) {

    this.transport = transport;
    this.network = network;
    this.unsent = network.unsentReplies().new Share();
  }

  @Override
  void receive(ChannelHandlerContext context, Frame frame) {
    switch (state) {
      case NEW -> greet(context, Hello.read(frame));
      case ACCEPTED -> answer(context, frame);
      case REFUSED -> {}
    }
  }

  /** A peer that does not read its replies gets no more requests read. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    List.copyOf(cancellable.values()).forEach(answer -> answer.cancel(false));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    transport.connectionFailed(peer(context), failure);
    context.close();
  }

  private void greet(ChannelHandlerContext context, Hello theirs) {
    boolean accepted = transport.accepts(peer(context), theirs) && network.isServing();
    NettyNetwork forAppends = network.forAppends();
    if (accepted && !theirs.serving() && forAppends != null) {
      state = State.REFUSED;
      context.deregister().addListener(_ -> moveTo(forAppends, context.channel(), theirs));
    } else {
      answerHello(context, theirs, accepted);
    }
  }

  /** The caller sends nothing more until its hello is answered, so no frame is left behind. */
  private void moveTo(NettyNetwork other, Channel channel, Hello theirs) {
    if (!channel.isOpen()) {
      return;
    }
    channel.pipeline().remove(this);
    channel.config().setAllocator(other.loop().buffers);
    other
        .loop()
        .eventLoop()
        .register(channel)
        .addListener(registered ->
            other
                .loop()
                .execute(() -> {
                  if (registered.isSuccess() && channel.isActive()) {
                    var successor = new Inbound(transport, other);
                    successor.answerHello(
                        channel.pipeline().addLast(successor).context(successor), theirs, true);
                  }
                }));
  }

  private void answerHello(ChannelHandlerContext context, Hello theirs, boolean accepted) {
    state = accepted ? State.ACCEPTED : State.REFUSED;
    var sent = context.writeAndFlush(transport.hello(accepted).toFrame(context.alloc()));
    if (accepted) {
      useSocket(theirs, transport.stamp());
    } else {
      sent.addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void answer(ChannelHandlerContext context, Frame frame) {
    long callId = frame.callId();
    if (frame.isCancel()) {
      CompletableFuture<?> unwanted = cancellable.get(callId);
      if (unwanted != null) {
        unwanted.cancel(false);
      }
      return;
    }
    Request<?> request;
    try {
      request = Frames.readRequest(frame);
    } catch (RuntimeException unknown) {
      fail(callId, unknown);
      return;
    }
    Class<?> type = request.getClass();
    boolean mayBeDropped = request.cancellable();
    CompletableFuture<?> answer = network.handle(request);
    if (answer.isDone() && !answer.isCompletedExceptionally()) {
      reply(context, callId, type, mayBeDropped, answer.join(), null);
      return;
    }
    if (mayBeDropped) {
      cancellable.put(callId, answer);
    }
    answer.whenComplete(
        new BiConsumer<@Nullable Object, @Nullable Throwable>() {
          // Not a lambda, which the quick compiler makes through a call into the JVM.
          @Override
          public void accept(@Nullable Object value, @Nullable Throwable failure) {
            if (mayBeDropped) {
              cancellable.remove(callId);
            }
            if (!answer.isCancelled()) {
              reply(context, callId, type, mayBeDropped, value, failure);
            }
          }
        });
  }

  private void reply(
      ChannelHandlerContext context,
      long callId,
      Class<?> requestType,
      boolean mayBeDropped,
      @Nullable Object value,
      @Nullable Throwable failure) {
    if (value == null) {
      fail(callId, failure);
      return;
    }
    if (value instanceof SharedReply shared) {
      network
          .sharedReplies()
          .encode(shared)
          .thenAccept(encoded -> send(Frames.encoded(context.alloc(), callId, encoded)))
          .exceptionally(unencodable -> {
            fail(callId, unencodable);
            return null;
          });
      return;
    }
    try {
      Sink frame = Frames.reply(callId, requestType, value);
      if (mayBeDropped
          && frame.totalBytes() > UnsentReplies.FREE_BYTES
          && !bypassesChannel(frame)) {
        sendIfRoom(context, callId, frame);
      } else {
        send(frame);
      }
    } catch (RuntimeException unencodable) {
      fail(callId, unencodable);
    }
  }

  private void sendIfRoom(ChannelHandlerContext context, long callId, Sink frame) {
    if (unsent.hasRoom()) {
      ChannelPromise sent = context.newPromise();
      unsent.holdUntil(sent, (int) frame.totalBytes());
      send(Frames.toBuffer(context.alloc(), frame), sent);
    } else {

      fail(
          callId,
          new TallowException(
              ErrorCode.OVERLOADED, "a node's earlier answers have yet to be read"));
    }
  }

  private void fail(long callId, @Nullable Throwable failure) {
    TallowException coded = NettyNetwork.forCaller(failure);
    send(Frames.failure(callId, coded));
  }

  static String peer(ChannelHandlerContext context) {
    return context.channel().remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "a closed connection";
  }
}
