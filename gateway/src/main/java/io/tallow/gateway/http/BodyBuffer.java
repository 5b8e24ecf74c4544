package io.tallow.gateway.http;

import io.netty.buffer.ByteBuf;
import io.tallow.gateway.admission.FairBudget.Reservation;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** A request's body. It grows only within the endpoint's limit and the tenant's share of memory. */
public final class BodyBuffer {
  private static final byte[] EMPTY = new byte[Body.PADDING];

  private final Reservation reservation;
  private final int limit;
  private byte[] bytes = EMPTY.clone();
  private int length;

  public BodyBuffer(Reservation reservation, int limit) {
    this.reservation = reservation;
    this.limit = limit;
  }

  /** The content, followed by at least {@link Body#PADDING} spare bytes. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public int limit() {
    return limit;
  }

  /** Returns an empty buffer under the same limit and share, for the body once decompressed. */
  public BodyBuffer sibling() {
    return new BodyBuffer(reservation, limit);
  }

  /** Makes room for this many more bytes, or throws TOO_LARGE or OVERLOADED. */
  public void reserve(long more) {
    long needed = length + more;
    if (needed > limit) {
      throw new TallowException(
          ErrorCode.TOO_LARGE,
          "the body is over the limit of " + limit + " bytes, as sent or decompressed");
    }
    int capacity = capacity();
    if (needed > capacity) {
      int grown = Math.clamp(2L * capacity, (int) needed, limit);
      reservation.add(grown - capacity);
      bytes = Arrays.copyOf(bytes, grown + Body.PADDING);
    }
  }

  /** Counts bytes that were put in the reserved room. */
  public void advance(int count) {
    length += count;
  }

  void append(ByteBuf content) {
    int count = content.readableBytes();
    reserve(count);
    content.readBytes(bytes, length, count);
    length += count;
  }

  /** Reads a stream to its end. The padding takes the bytes that show that more room is needed. */
  public void append(InputStream stream) throws IOException {
    for (int count; (count = stream.read(bytes, length, bytes.length - length)) >= 0; ) {
      reserve(count);
      length += count;
    }
  }

  private int capacity() {
    return bytes.length - Body.PADDING;
  }

  void release() {
    reservation.release();
  }
}
