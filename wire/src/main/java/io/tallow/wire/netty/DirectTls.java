package io.tallow.wire.netty;

import static io.tallow.wire.netty.TlsRecordBounds.HEADER_BYTES;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts whole records for a {@link DirectSocket}, with the engine of its channel's
 * TLS handler. The handler still does the handshake, and takes any record that arrives in parts.
 */
final class DirectTls {
  /** The most that the protocol allows, with its header. */
  static final int LONGEST_RECORD = HEADER_BYTES + (18 << 10);

  private final SslHandler handler;
  private final SSLEngine engine;
  private final TlsRecordBounds bounds;
  private boolean hasShakenHands;

  DirectTls(ChannelPipeline pipeline) {
    handler = pipeline.get(SslHandler.class);
    bounds = pipeline.get(TlsRecordBounds.class);
    engine = handler.engine();
  }

  /** Whether the handler has nothing left to do with the bytes that it has got. */
  boolean mayRead() {
    hasShakenHands = hasShakenHands || handler.handshakeFuture().isSuccess();
    return hasShakenHands && !bounds.isWithinRecord();
  }

  /** Where the whole records among the buffer's first bytes end. */
  static int endOfWholeRecords(ByteBuffer records, int length) {
    int end = 0;
    for (int next; (next = endOfRecord(records, end, length)) <= length; ) {
      end = next;
    }
    return end;
  }

  /** Where a record ends, as far as the buffer's first bytes show. */
  static int endOfRecord(ByteBuffer records, int start, int length) {
    int content = start + HEADER_BYTES;
    return content > length ? content : content + records.getChar(content - Character.BYTES);
  }

  /** Gives false once the peer has ended its side of the session. */
  boolean decrypt(ByteBuffer records, ByteBuffer plain) throws SSLException {
    boolean isOpen = true;
    while (isOpen && records.hasRemaining()) {
      isOpen = wentOn(engine.unwrap(records, plain));
    }
    return isOpen;
  }

  void encrypt(ByteBuffer plain, ByteBuffer records) throws SSLException {
    while (plain.hasRemaining()) {
      if (!wentOn(engine.wrap(plain, records))) {
        throw new SSLException("the session has ended");
      }
    }
  }

  private static boolean wentOn(SSLEngineResult step) throws SSLException {
    if (step.getStatus() == SSLEngineResult.Status.CLOSED) {
      return false;
    }
    if (step.bytesConsumed() == 0 && step.bytesProduced() == 0) {
      throw new SSLException("the session cannot go on: " + step);
    }
    return true;
  }
}
