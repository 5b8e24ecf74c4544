package io.tallow.wire.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between nodes. It cuts what arrives into {@link Frames}, and sends the
 * frames of one turn of the loop together.
 */
abstract class Link extends ChannelInboundHandlerAdapter {
  private final Runnable flush = this::flush;
  private @Nullable ChannelHandlerContext context;
  private boolean flushDue;

  /**
   * A large frame stays in the pieces that it arrived in, since its arrays are copied out anyway.
   */
  private @Nullable CompositeByteBuf partial;

  /** Takes a frame without its length. The bytes are gone once it returns. */
  abstract void receive(ChannelHandlerContext context, ByteBuf frame);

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

  final void send(ByteBuf frame) {
    send(frame, requireNonNull(context).voidPromise());
  }

  /** Completes the promise once the frame's memory is free. */
  final void send(ByteBuf frame, ChannelPromise sent) {
    ChannelHandlerContext to = requireNonNull(context);
    if (!to.channel().isActive()) {
      frame.release();
      sent.trySuccess();
      return;
    }
    Costs.MESSAGES.increment();
    to.write(frame, sent);
    if (!flushDue) {
      flushDue = true;
      to.executor().execute(flush);
    }
  }

  /** Sends at once, for a peer that should work while this node does. */
  final void sendNow(ByteBuf frame) {
    ChannelHandlerContext to = requireNonNull(context);
    Costs.MESSAGES.increment();
    to.writeAndFlush(frame, to.voidPromise());
  }

  private void flush() {
    flushDue = false;
    requireNonNull(context).flush();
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
        receive(from, bytes.readSlice(bytes.readInt()));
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
      receive(from, frame.readSlice(frame.readInt()));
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
