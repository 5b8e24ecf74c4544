package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpServerCodec;

/**
 * Sends the next reply's first bytes ahead of the rest, since all replies begin alike. A dead
 * client's machine answers each with a reset, and a live client sees nothing unusual. Once they are
 * used up, they become an interim reply, and can be sent again.
 */
final class EarlyBytes extends ChannelOutboundHandlerAdapter {
  private static final String BEGINNING = "HTTP/1.1 ";
  private static final String REST_OF_INTERIM = "102 Processing\r\n\r\n";

  private int sent;

  private EarlyBytes() {}

  /** Call it only between a request's end and its reply. */
  static void sendNext(Channel channel, boolean takesInterim) {
    ChannelPipeline pipeline = channel.pipeline();
    if (pipeline.get(EarlyBytes.class) == null) {
      pipeline.addBefore(pipeline.context(HttpServerCodec.class).name(), null, new EarlyBytes());
    }
    pipeline.get(EarlyBytes.class).send(pipeline.context(EarlyBytes.class), takesInterim);
  }

  private void send(ChannelHandlerContext context, boolean takesInterim) {
    if (sent < BEGINNING.length()) {
      context.writeAndFlush(context.alloc().buffer(1).writeByte(BEGINNING.charAt(sent++)));
    } else if (takesInterim) {
      sent = 0;
      context.writeAndFlush(Unpooled.copiedBuffer(REST_OF_INTERIM, US_ASCII));
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object reply, ChannelPromise written) {
    context.pipeline().remove(this);
    context.write(((ByteBuf) reply).skipBytes(sent), written);
  }
}
