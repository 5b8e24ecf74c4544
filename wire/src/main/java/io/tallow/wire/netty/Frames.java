package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.layout.Sink;
import io.tallow.wire.runtime.Stamp;

/**
 * Calls on a connection: a 4-byte length, an 8-byte call id, one byte that is 1 for a failure, and
 * the message in its {@link Layout}. A caller cancels a call by sending its id alone.
 *
 * <p>A {@link Stamp} seldom changes, so it has a frame of its own, which holds for all after it.
 */
final class Frames {
  static final int MAX_BYTES = 256 << 20;

  /** The call id of a frame that holds a stamp, in the place of a message. */
  static final long STAMP = -1;

  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int HEADER_BYTES = LENGTH_BYTES + Long.BYTES + 1;
  private static final Layout REQUESTS = Layout.of(Request.class);
  private static final Layout STAMPS = Layout.of(Stamped.class);
  private static final Layout FAILURES = Layout.of(Failure.class);

  record Stamped(long index) {}

  record Failure(ErrorCode code, String message) {}

  private Frames() {}

  static Sink request(long callId, Request<?> request) {
    return encode(callId, false, REQUESTS, request);
  }

  static ByteBuf cancel(ByteBufAllocator allocator, long callId) {
    return seal(allocator.ioBuffer(HEADER_BYTES).writeInt(0).writeLong(callId));
  }

  static Sink stamp(long index) {
    return encode(STAMP, false, STAMPS, new Stamped(index));
  }

  static long readStamp(Frame frame) {
    return ((Stamped) STAMPS.decode(frame)).index();
  }

  static Sink reply(long callId, Class<?> requestType, Object reply) {
    return encode(callId, false, Replies.to(requestType), reply);
  }

  /** Frames a message that is already encoded, without copying it. */
  static ByteBuf encoded(ByteBufAllocator allocator, long callId, ByteBuf message) {
    checkSize((long) HEADER_BYTES + message.readableBytes());
    ByteBuf header = allocator.ioBuffer(HEADER_BYTES).writeInt(0).writeLong(callId);
    header.writeBoolean(false);
    return seal(allocator.compositeBuffer(2).addComponents(true, header, message));
  }

  static Sink failure(long callId, TallowException failure) {
    return encode(callId, true, FAILURES, new Failure(failure.code(), failure.getMessage()));
  }

  static ByteBuf toBuffer(ByteBufAllocator allocator, Sink frame) {
    ByteBuf buffer = allocator.ioBuffer((int) frame.totalBytes());
    frame.copyTo(buffer::writeBytes);
    return buffer;
  }

  /** Fills in the length, for which the frame's first bytes were kept free. */
  static ByteBuf seal(ByteBuf frame) {
    return frame.setInt(0, frame.readableBytes() - LENGTH_BYTES);
  }

  static Request<?> readRequest(Frame frame) {
    return (Request<?>) REQUESTS.decode(frame);
  }

  /** Returns the reply to a request, or throws the failure that came instead. */
  @SuppressWarnings({
    "TypeParameterUnusedInFormals",
    "unchecked"
  }) // The request type determines it.
  static <R> R readReply(Frame frame, Class<?> requestType) {
    if (frame.isFailure()) {
      Failure failure = (Failure) FAILURES.decode(frame);
      throw new TallowException(failure.code(), failure.message());
    }
    return (R) Replies.to(requestType).decode(frame);
  }

  private static Sink encode(long callId, boolean failed, Layout layout, Object message) {
    Sink frame = layout.encode(message, HEADER_BYTES);
    frame.fill(0, LENGTH_BYTES, checkSize(frame.totalBytes()) - LENGTH_BYTES);
    frame.fill(LENGTH_BYTES, Long.BYTES, callId);
    frame.fill(HEADER_BYTES - 1, 1, failed ? 1 : 0);
    return frame;
  }

  private static int checkSize(long size) {
    if (size > MAX_BYTES) {
      throw new TallowException(
          ErrorCode.TOO_LARGE, "a message between nodes exceeds " + (MAX_BYTES >> 20) + " MB");
    }
    return (int) size;
  }
}
