package io.tallow.gateway.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.tallow.model.TallowException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Cuts the stream into messages, and answers the requests for encryption that may come first. */
final class MessageDecoder extends ByteToMessageDecoder {
  private static final int TLS_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final int LONGEST_BEFORE_LOGIN = 10_000;
  private static final int LONGEST = 4 << 20;

  /** A message's bytes, and the text that they become. */
  private static final int HELD_PER_BYTE = 3;

  private final @Nullable SslContext tls;
  private Seniority.@Nullable Account memory;

  /** A long message that has begun to arrive. */
  private @Nullable ByteBuf unfinished;

  private char unfinishedType;

  /** What is still to come of a long message that found no room. */
  private int toDrop;

  private final Set<Integer> answered = new HashSet<>();
  private int longest = LONGEST_BEFORE_LOGIN;
  private boolean started;
  private boolean failed;

  MessageDecoder(@Nullable SslContext tls) {
    this.tls = tls;
  }

  boolean lacksRequiredTls() {
    return tls != null && !answered.contains(TLS_REQUEST);
  }

  /** Long messages are charged from their first byte until {@link #handled}. */
  void loggedIn(Seniority.Account account) {
    memory = account;
    longest = LONGEST;
  }

  /** What is still to come of a long message, which needs no more room. */
  int missingBytes() {
    return unfinished == null ? toDrop : unfinished.writableBytes();
  }

  void handled(Message message) {
    if (memory != null && message.length() + Integer.BYTES > LONGEST_BEFORE_LOGIN) {
      memory.release((long) HELD_PER_BYTE * message.length());
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (failed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (toDrop > 0) {
      int dropped = Math.min(toDrop, input.readableBytes());
      input.skipBytes(dropped);
      toDrop -= dropped;
      return;
    }
    if (unfinished != null) {
      unfinished.writeBytes(input, Math.min(input.readableBytes(), unfinished.writableBytes()));
      if (!unfinished.isWritable()) {
        output.add(new Message(unfinishedType, unfinished.array()));
        unfinished = null;
      }
      return;
    }
    int typeLength = started ? 1 : 0;
    if (input.readableBytes() < typeLength + Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex() + typeLength);
    if (length < (started ? 4 : 8) || length > longest) {
      throw fail("invalid message length: the limit is " + longest + " bytes");
    }
    if (memory != null && length > LONGEST_BEFORE_LOGIN) {
      unfinishedType = (char) input.readUnsignedByte();
      beginLong(memory, input.readInt() - Integer.BYTES, output);
      return;
    }
    if (input.readableBytes() < typeLength + length) {
      return;
    }
    char type = started ? (char) input.readUnsignedByte() : Message.STARTUP;
    input.skipBytes(Integer.BYTES);
    int code = started ? 0 : input.getInt(input.readerIndex());
    byte[] body = new byte[length - Integer.BYTES];
    input.readBytes(body);
    if (code != TLS_REQUEST && code != GSS_REQUEST) {
      started = true;
      output.add(new Message(type, body));
      return;
    }
    // Bytes sent ahead of the handshake would pass as encrypted, though anyone could have added
    // them.
    if (!answered.add(code) || input.isReadable()) {
      throw fail("unexpected data around the request for encryption");
    }
    SslContext offered = code == TLS_REQUEST ? tls : null;
    context.writeAndFlush(context.alloc().buffer(1).writeByte(offered == null ? 'N' : 'S'));
    if (offered != null) {
      context.pipeline().addFirst(offered.newHandler(context.alloc()));
    }
  }

  private void beginLong(Seniority.Account account, int length, List<Object> output) {
    try {
      account.charge((long) HELD_PER_BYTE * length);
      unfinished = Unpooled.wrappedBuffer(new byte[length]).clear();
    } catch (TallowException full) {
      toDrop = length;
      output.add(Message.refused(unfinishedType, full));
    }
  }

  private TallowException fail(String reason) {
    failed = true;
    return Message.violation(reason);
  }
}
