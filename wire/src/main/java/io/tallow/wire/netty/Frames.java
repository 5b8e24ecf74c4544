package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Codec;
import io.tallow.wire.Request;
import java.io.InputStream;
import java.io.OutputStream;
import tools.jackson.databind.ObjectReader;

/**
 * The layout of calls on a connection: a 4-byte length, an 8-byte call id, one byte that is 1 for a
 * failure, and the message as {@link Codec} encodes it.
 */
final class Frames {
  static final int MAX_BYTES = 256 << 20;

  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final ObjectReader REQUESTS = Codec.MAPPER.readerFor(Request.class);
  private static final ObjectReader FAILURES = Codec.MAPPER.readerFor(Failure.class);
  private static final ClassValue<ObjectReader> REPLIES =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> request) {
          var type = Codec.MAPPER.constructType(request);
          return Codec.MAPPER.readerFor(type.findTypeParameters(Request.class)[0]);
        }
      };

  private record Failure(ErrorCode code, String message) {}

  private Frames() {}

  /** Makes a pipeline hand whole frames to the handler, and flush once per turn of the loop. */
  static void install(ChannelPipeline pipeline, ChannelHandler handler) {
    pipeline.addLast(
        new FlushConsolidationHandler(64, true),
        new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES),
        handler);
  }

  static ByteBuf message(ByteBufAllocator allocator, long callId, Object message) {
    return encode(allocator, callId, false, message);
  }

  static ByteBuf failure(ByteBufAllocator allocator, long callId, TallowException failure) {
    return encode(allocator, callId, true, new Failure(failure.code(), failure.getMessage()));
  }

  /** Fills in the length, for which the frame's first bytes were kept free. */
  static ByteBuf seal(ByteBuf frame) {
    return frame.setInt(0, frame.readableBytes() - LENGTH_BYTES);
  }

  static long readCallId(ByteBuf frame) {
    return frame.readLong();
  }

  static Request<?> readRequest(ByteBuf frame) {
    return decode(REQUESTS, frame.skipBytes(1));
  }

  /** Returns the reply to a request, or throws the failure that came instead. */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The request type determines it.
  static <R> R readReply(ByteBuf frame, Class<?> requestType) {
    if (frame.readBoolean()) {
      Failure failure = decode(FAILURES, frame);
      throw new TallowException(failure.code(), failure.message());
    }
    return decode(REPLIES.get(requestType), frame);
  }

  private static ByteBuf encode(
      ByteBufAllocator allocator, long callId, boolean failed, Object message) {
    ByteBuf frame = allocator.ioBuffer().writeInt(0).writeLong(callId).writeBoolean(failed);
    try {
      Codec.MAPPER.writeValue((OutputStream) new ByteBufOutputStream(frame), message);
      if (frame.readableBytes() > MAX_BYTES) {
        throw new TallowException(
            ErrorCode.TOO_LARGE, "a message between nodes exceeds " + (MAX_BYTES >> 20) + " MB");
      }
      return seal(frame);
    } catch (RuntimeException failure) {
      frame.release();
      throw failure;
    }
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // The reader determines it.
  private static <T> T decode(ObjectReader reader, ByteBuf frame) {
    return reader.readValue((InputStream) new ByteBufInputStream(frame));
  }
}
