package io.tallow.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/**
 * Stands before TLS, and charges for a record that its client leaves half sent, which the library
 * holds outside the heap. Any upload is nearly always within some record, so only one that stalls
 * counts.
 */
public final class TlsRecords extends ChannelInboundHandlerAdapter {
  /** A type, a version, and two bytes of length. */
  private static final int HEADER_BYTES = 5;

  private static final int STALLED_AFTER_SECONDS = 1;

  private final ConnectionMemory.Account account;
  private long finished;
  private int headerBytes;
  private int length;
  private int missing;
  private boolean watching;

  public TlsRecords(ConnectionMemory.Account account) {
    this.account = account;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    for (int at = bytes.readerIndex(); at < bytes.writerIndex(); ) {
      if (headerBytes < HEADER_BYTES) {
        length = (length << Byte.SIZE | bytes.getUnsignedByte(at++)) & 0xFFFF;
        missing = ++headerBytes == HEADER_BYTES ? length : 0;
      } else {
        int taken = Math.min(missing, bytes.writerIndex() - at);
        at += taken;
        missing -= taken;
      }
      if (headerBytes == HEADER_BYTES && missing == 0) {
        headerBytes = 0;
        finished++;
        account.holdRecordOrClose(0);
      }
    }
    watch(context);
    context.fireChannelRead(message);
  }

  /** Whether bytes have come that TLS cannot pass on yet. */
  public boolean isWithinRecord() {
    return headerBytes > 0;
  }

  private void watch(ChannelHandlerContext context) {
    if (watching || missing == 0 || !context.channel().isOpen()) {
      return;
    }
    watching = true;
    long before = finished;
    var _ =
        context
            .executor()
            .schedule(() -> look(context, before), STALLED_AFTER_SECONDS, TimeUnit.SECONDS);
  }

  private void look(ChannelHandlerContext context, long finishedBefore) {
    watching = false;
    if (finished == finishedBefore && context.channel().config().isAutoRead()) {
      account.holdRecordOrClose(length);
    } else {
      watch(context);
    }
  }
}
