package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Codec;
import io.tallow.wire.Request;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;

/**
 * The layout of calls on a connection: a 4-byte length, an 8-byte call id, one byte that is 1 for a
 * failure, the message's 4-byte length, the message as {@link Codec} encodes it, and its {@link
 * Attachments}.
 */
final class Frames {
  static final int MAX_BYTES = 256 << 20;

  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int HEADER_BYTES = LENGTH_BYTES + Long.BYTES + 1 + LENGTH_BYTES;
  private static final ObjectMapper MAPPER =
      Codec.MAPPER.rebuild().addModule(Attachments.module()).build();
  private static final ObjectReader REQUESTS = MAPPER.readerFor(Request.class);
  private static final ObjectReader FAILURES = MAPPER.readerFor(Failure.class);
  private static final ClassValue<ObjectReader> REPLIES =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> request) {
          var type = MAPPER.constructType(request);
          return MAPPER.readerFor(type.findTypeParameters(Request.class)[0]);
        }
      };

  private record Failure(ErrorCode code, String message) {}

  private Frames() {}

  /** Makes a pipeline hand whole frames to the handler, and flush once per turn of the loop. */
  static void install(ChannelPipeline pipeline, ChannelHandler handler) {
    var decoder = new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    // A large frame stays in the pieces that it arrived in, since its arrays are copied out anyway.
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    pipeline.addLast(new FlushConsolidationHandler(64, true), decoder, handler);
  }

  static ByteBuf message(ByteBufAllocator allocator, long callId, Object message) {
    return encode(allocator, callId, false, message);
  }

  /** Frames a message that is already encoded, without copying it. */
  static ByteBuf encoded(ByteBufAllocator allocator, long callId, ByteBuf message) {
    checkSize((long) HEADER_BYTES + message.readableBytes());
    ByteBuf header = allocator.ioBuffer(HEADER_BYTES).writeInt(0).writeLong(callId);
    header.writeBoolean(false).writeInt(message.readableBytes());
    return seal(allocator.compositeBuffer(2).addComponents(true, header, message));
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
    Attachments attachments = new Attachments();
    byte[] encoded =
        MAPPER.writer().withAttribute(Attachments.KEY, attachments).writeValueAsBytes(message);
    long size = HEADER_BYTES + encoded.length + attachments.bytes();
    checkSize(size);
    ByteBuf frame =
        allocator.ioBuffer((int) size).writeInt(0).writeLong(callId).writeBoolean(failed);
    attachments.writeTo(frame.writeInt(encoded.length).writeBytes(encoded));
    return seal(frame);
  }

  private static void checkSize(long size) {
    if (size > MAX_BYTES) {
      throw new TallowException(
          ErrorCode.TOO_LARGE, "a message between nodes exceeds " + (MAX_BYTES >> 20) + " MB");
    }
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // The reader determines it.
  private static <T> T decode(ObjectReader reader, ByteBuf frame) {
    byte[] encoded = ByteBufUtil.getBytes(frame.readSlice(frame.readInt()));
    return reader.withAttribute(Attachments.KEY, frame.slice()).readValue(encoded);
  }
}
