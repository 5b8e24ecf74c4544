package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Stands before TLS in a pipeline, and follows where the records that pass it end. */
public class TlsRecordBounds extends ChannelInboundHandlerAdapter {
  /** A type, a version, and two bytes of length. */
  static final int HEADER_BYTES = 5;

  private long finished;
  private int headerBytes;
  private int length;
  private int missing;

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    long before = finished;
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
      }
    }
    counted(context, finished > before);
    context.fireChannelRead(message);
  }

  /** Runs before TLS gets the bytes that have just been counted. */
  protected void counted(ChannelHandlerContext context, boolean hasFinishedRecord) {}

  protected final long finishedRecords() {
    return finished;
  }

  /** The stated length of a record whose content is still arriving, or else zero. */
  protected final int unfinishedLength() {
    return missing == 0 ? 0 : length;
  }

  /** Whether bytes have come that TLS cannot pass on yet. */
  public final boolean isWithinRecord() {
    return headerBytes > 0;
  }
}
