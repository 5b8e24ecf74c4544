package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.layout.Sink;
import io.tallow.wire.layout.Source;
import java.util.Objects;

/**
 * Calls on a connection: a 4-byte length, an 8-byte call id, one byte that is 1 for a failure, and
 * the message in its {@link Layout}. A caller cancels a call by sending its id alone.
 */
final class Frames {
  static final int MAX_BYTES = 256 << 20;

  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int HEADER_BYTES = LENGTH_BYTES + Long.BYTES + 1;
  private static final Layout REQUESTS = Layout.of(Request.class);
  private static final Layout FAILURES = Layout.of(Failure.class);

  private record Failure(ErrorCode code, String message) {}

  private Frames() {}

  static ByteBuf request(ByteBufAllocator allocator, long callId, Request<?> request) {
    return encode(allocator, callId, false, REQUESTS, request);
  }

  static ByteBuf cancel(ByteBufAllocator allocator, long callId) {
    return seal(allocator.ioBuffer(HEADER_BYTES).writeInt(0).writeLong(callId));
  }

  static ByteBuf reply(
      ByteBufAllocator allocator, long callId, Class<?> requestType, Object reply) {
    return encode(allocator, callId, false, Replies.to(requestType), reply);
  }

  /** Frames a message that is already encoded, without copying it. */
  static ByteBuf encoded(ByteBufAllocator allocator, long callId, ByteBuf message) {
    checkSize((long) HEADER_BYTES + message.readableBytes());
    ByteBuf header = allocator.ioBuffer(HEADER_BYTES).writeInt(0).writeLong(callId);
    header.writeBoolean(false);
    return seal(allocator.compositeBuffer(2).addComponents(true, header, message));
  }

  static ByteBuf failure(ByteBufAllocator allocator, long callId, TallowException failure) {
    return encode(
        allocator, callId, true, FAILURES, new Failure(failure.code(), failure.getMessage()));
  }

  /** Fills in the length, for which the frame's first bytes were kept free. */
  static ByteBuf seal(ByteBuf frame) {
    return frame.setInt(0, frame.readableBytes() - LENGTH_BYTES);
  }

  static long readCallId(ByteBuf frame) {
    return frame.readLong();
  }

  static Request<?> readRequest(ByteBuf frame) {
    return (Request<?>) decode(REQUESTS, frame.skipBytes(1));
  }

  /** Returns the reply to a request, or throws the failure that came instead. */
  @SuppressWarnings({
    "TypeParameterUnusedInFormals",
    "unchecked"
  }) // The request type determines it.
  static <R> R readReply(ByteBuf frame, Class<?> requestType) {
    if (frame.readBoolean()) {
      Failure failure = (Failure) decode(FAILURES, frame);
      throw new TallowException(failure.code(), failure.message());
    }
    return (R) decode(Replies.to(requestType), frame);
  }

  private static ByteBuf encode(
      ByteBufAllocator allocator, long callId, boolean failed, Layout layout, Object message) {
    Sink sink = layout.encode(message);
    ByteBuf frame = allocator.ioBuffer(checkSize(HEADER_BYTES + sink.totalBytes()));
    frame.writeInt(0).writeLong(callId).writeBoolean(failed);
    sink.copyTo(frame::writeBytes);
    return seal(frame);
  }

  private static int checkSize(long size) {
    if (size > MAX_BYTES) {
      throw new TallowException(
          ErrorCode.TOO_LARGE, "a message between nodes exceeds " + (MAX_BYTES >> 20) + " MB");
    }
    return (int) size;
  }

  private static Object decode(Layout layout, ByteBuf frame) {
    return layout.decode(new Unread(frame));
  }

  private record Unread(ByteBuf frame) implements Source.Message {
    @Override
    public byte[] copy(int offset, int length) {
      Objects.checkFromIndexSize(offset, length, frame.readableBytes());
      byte[] bytes = new byte[length];
      frame.getBytes(frame.readerIndex() + offset, bytes, 0, length);
      return bytes;
    }

    @Override
    public int firstInt() {
      return frame.getInt(frame.readerIndex());
    }
  }
}
