package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Tells nodes from monitoring by a connection's first byte, so that one port serves both. */
final class Doorway extends ByteToMessageDecoder {
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(30);

  private final Transport transport;
  private final NettyNetwork network;
  private Loop.@Nullable Timer silence;

  Doorway(Transport transport, NettyNetwork network) {
    this.transport = transport;
    this.network = network;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    silence = network.loop().schedule(SILENCE_LIMIT, context::close);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (silence != null) {
      silence.cancel();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> unused)
      throws SSLException {
    // A hello is short, so its length starts with a zero, which no HTTP method does.
    if (bytes.getByte(bytes.readerIndex()) == 0) {
      if (!Credentials.isFromNode(context.channel())) {
        bytes.skipBytes(bytes.readableBytes());
        throw new SSLException("its certificate may only read metrics");
      }
      context.pipeline().addLast(new Inbound(transport, network));
    } else {
      StatusPages.install(context.pipeline(), transport, network.loop());
    }
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    transport.connectionFailed(Inbound.peer(context), failure);
    context.close();
  }
}
