package io.tallow.wire.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.TooLongFrameException;
import io.tallow.model.version.Feature;
import io.tallow.wire.layout.Sink;
import io.tallow.wire.layout.Source;
import io.tallow.wire.runtime.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between nodes. It cuts what arrives into {@link Frames}, and sends the
 * frames of one turn of the loop together.
 */
abstract class Link extends ChannelInboundHandlerAdapter implements DirectSocket.Reader {

  private final Runnable flush = this::flush;
  private @Nullable ChannelHandlerContext context;
  private @Nullable DirectSocket socket;
  private boolean flushDue;

  /** Null while the peer is not accepted, and if it knows no stamps. */
  private @Nullable Stamp stamp;

  private long sentStamp;

  /** Frames for the socket. There are none while the channel holds any, which keeps the order. */
  private final List<Sink> gathered = new ArrayList<>(2);

  private long gatheredBytes;
  private boolean channelMayHoldBytes;

  /**
   * A large frame stays in the pieces that it arrived in, since its arrays are copied out anyway.
   */
  private @Nullable CompositeByteBuf partial;

  /** The bytes are gone once it returns. */
  abstract void receive(ChannelHandlerContext context, Frame frame);

  @Override
  public final void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext removed) {
    if (partial != null) {
      partial.release();
      partial = null;
    }
  }

  /** Call it once the peer is accepted. The connection's handlers and its loop are then final. */
  final void useSocket(Hello peer, Stamp own) {
    // An older build must still be able to read why the cluster refuses it.
    stamp = Feature.STAMPS.isOn(peer.versions().newest()) ? own : null;
    socket = DirectSocket.attach(requireNonNull(context).channel(), this);
    channelMayHoldBytes = true;
  }

  final void send(Sink frame) {
    addStamp();
    add(frame);
    flushLater();
  }

  /** Sends at once, for a peer that should work while this node does. */
  final void sendNow(Sink frame) {
    addStamp();
    add(frame);
    sendAdded();
  }

  final void send(ByteBuf frame) {
    send(frame, requireNonNull(context).voidPromise());
  }

  /** Completes the promise once the frame's memory is free. */
  final void send(ByteBuf frame, ChannelPromise sent) {
    addStamp();
    addToChannel(frame, sent);
    flushLater();
  }

  /** Whether a frame would go straight to the socket, and so not wait in the channel's memory. */
  final boolean bypassesChannel(Sink frame) {
    if (socket == null || frame.totalBytes() > DirectSocket.BYTES) {
      return false;
    }
    if (gatheredBytes + frame.totalBytes() > DirectSocket.BYTES) {
      sendGathered();
    }
    channelMayHoldBytes = channelMayHoldBytes && socket.channelHoldsBytes();
    return !channelMayHoldBytes;
  }

  private void addStamp() {
    if (stamp != null && stamp.index() > sentStamp) {
      sentStamp = stamp.index();
      add(Frames.stamp(sentStamp));
    }
  }

  private void deliver(ChannelHandlerContext from, Frame frame) {
    if (stamp != null && frame.callId() == Frames.STAMP) {
      stamp.hear(Frames.readStamp(frame));
    } else {
      receive(from, frame);
    }
  }

  private void add(Sink frame) {
    if (bypassesChannel(frame)) {
      Costs.MESSAGES.increment();
      gathered.add(frame);
      gatheredBytes += frame.totalBytes();
    } else {
      ChannelHandlerContext to = requireNonNull(context);
      addToChannel(Frames.toBuffer(to.alloc(), frame), to.voidPromise());
    }
  }

  private void addToChannel(ByteBuf frame, ChannelPromise sent) {
    Costs.MESSAGES.increment();
    sendGathered();
    ChannelHandlerContext to = requireNonNull(context);
    if (to.channel().isActive()) {
      channelMayHoldBytes = true;
      to.write(frame, sent);
    } else {
      frame.release();
      sent.trySuccess();
    }
  }

  /** False once the connection is closed, and while too much waits to be sent. */
  final boolean isWritable() {
    return (socket == null || channelMayHoldBytes)
        ? requireNonNull(context).channel().isWritable()
        : socket.fd().isOpen();
  }

  private void flushLater() {
    if (!flushDue) {
      flushDue = true;
      requireNonNull(context).executor().execute(flush);
    }
  }

  private void flush() {
    flushDue = false;
    sendAdded();
  }

  private void sendAdded() {
    sendGathered();
    if (channelMayHoldBytes) {
      requireNonNull(context).flush();
    }
  }

  private void sendGathered() {
    if (gatheredBytes == 0) {
      return;
    }
    channelMayHoldBytes |= requireNonNull(socket).send(gathered) != null;
    gathered.clear();
    gatheredBytes = 0;
  }

  @Override
  public final int wantedBytes() {
    return partial == null ? DirectSocket.BYTES : 0;
  }

  @Override
  public final void take(byte[] bytes, int length) {
    ChannelHandlerContext from = requireNonNull(context);
    int next = 0;
    while (length - next >= Integer.BYTES) {
      long size = Source.numberAt(bytes, next, Integer.BYTES);
      if (size > length - next - Integer.BYTES) {
        break;
      }
      deliver(from, new Frame(bytes, next + Integer.BYTES, (int) size));
      next += Integer.BYTES + (int) size;
    }
    if (next < length) {
      channelRead(
          from, from.alloc().ioBuffer(length - next).writeBytes(bytes, next, length - next));
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext from, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      // A failure closes the connection, and what follows it may start in the middle of a frame.
      if (!from.channel().isActive()) {
        return;
      }
      if (partial != null) {
        complete(from, partial, bytes);
      }
      while (bytes.isReadable() && lacking(bytes) <= 0) {
        deliver(from, new Frame(bytes.readSlice(bytes.readInt())));
      }
      if (bytes.isReadable()) {
        partial = from.alloc().compositeBuffer(Integer.MAX_VALUE);
        partial.addComponent(true, bytes.retain());
      }
    } finally {
      bytes.release();
    }
  }

  /** Nothing follows in the pipeline. */
  @Override
  public final void channelReadComplete(ChannelHandlerContext from) {}

  private void complete(ChannelHandlerContext from, CompositeByteBuf frame, ByteBuf bytes) {
    for (int lacking; (lacking = lacking(frame)) > 0; ) {
      if (!bytes.isReadable()) {
        return;
      }
      frame.addComponent(true, bytes.readRetainedSlice(Math.min(lacking, bytes.readableBytes())));
    }
    partial = null;
    try {
      deliver(from, new Frame(frame.readSlice(frame.readInt())));
    } finally {
      frame.release();
    }
  }

  /** How many more bytes the first frame is known to need. */
  private static int lacking(ByteBuf bytes) {
    if (bytes.readableBytes() < Integer.BYTES) {
      return Integer.BYTES - bytes.readableBytes();
    }
    long length = bytes.getUnsignedInt(bytes.readerIndex());
    if (length > Frames.MAX_BYTES) {
      throw new TooLongFrameException("a frame of " + length + " bytes is too long");
    }
    return Integer.BYTES + (int) length - bytes.readableBytes();
  }
}
