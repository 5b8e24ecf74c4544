package io.tallow.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpServerCodec;

/**
 * Sends the next reply's first byte ahead of the rest, since all replies begin alike. A dead
 * client's machine answers it with a reset, and a live client sees nothing unusual.
 */
final class EarlyByte extends ChannelOutboundHandlerAdapter {
  private EarlyByte() {}

  /** Call it at most once between a request's end and its reply. */
  static void sendOn(Channel channel) {
    ChannelPipeline pipeline = channel.pipeline();
    ChannelHandlerContext codec = pipeline.context(HttpServerCodec.class);
    pipeline.addBefore(codec.name(), null, new EarlyByte());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.writeAndFlush(context.alloc().buffer(1).writeByte('H'));
  }

  @Override
  public void write(ChannelHandlerContext context, Object reply, ChannelPromise written) {
    context.pipeline().remove(this);
    context.write(((ByteBuf) reply).skipBytes(1), written);
  }
}
