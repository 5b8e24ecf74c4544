package io.tallow.gateway.http;

import io.tallow.gateway.lineprotocol.Body;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request's body. It grows only within the endpoint's limit and the tenant's share of memory. */
public final class BodyBuffer {

  private final Reservation reservation;
  private final int limit;
  private final SpareArrays spare;
  private byte[] bytes = new byte[Body.PADDING];
  private @Nullable BodyBuffer decompressed;
  private int capacity;
  private int length;

  BodyBuffer(Reservation reservation, SpareArrays spare, int limit) {
    this.spare = spare;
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
    decompressed = new BodyBuffer(reservation, spare, limit);
    return decompressed;
  }

  /** Makes room for this many more bytes, or throws TOO_LARGE or OVERLOADED. */
  public void reserve(long more) {
    long needed = withinLimit(length + more);
    if (needed > capacity) {
      int grown = Math.clamp(2L * capacity, (int) needed, limit);
      reservation.charge(grown - capacity);
      growTo(grown);
    }
  }

  /** Waits for room for a whole body, which may come on any thread. The buffer must be empty. */
  CompletableFuture<?> reserveWhenFree(long size) {
    return reservation.chargeWhenFree(withinLimit(size)).thenRun(() -> growTo((int) size));
  }

  private long withinLimit(long size) {
    if (size > limit) {
      throw new TallowException(
          ErrorCode.TOO_LARGE,
          "the body is over the limit of " + limit + " bytes, as sent or decompressed");
    }
    return size;
  }

  private void growTo(int grown) {
    byte[] larger = spare.take(grown + Body.PADDING);
    System.arraycopy(bytes, 0, larger, 0, capacity + Body.PADDING);
    spare.giveBack(bytes);
    bytes = larger;
    capacity = grown;
  }

  /** Counts bytes that were put in the reserved room. */
  public void advance(int count) {
    length += count;
  }

  void append(byte[] content, int start, int count) {
    reserve(count);
    System.arraycopy(content, start, bytes, length, count);
    length += count;
  }

  /** Reads a stream to its end. The padding takes the bytes that show that more room is needed. */
  public void append(InputStream stream) throws IOException {
    for (int count; (count = stream.read(bytes, length, capacity + Body.PADDING - length)) >= 0; ) {
      reserve(count);
      length += count;
    }
  }

  /** Lets other requests reuse the memory. No thread may be reading it, now or later. */
  public void recycle() {
    spare.giveBack(bytes);
    bytes = new byte[Body.PADDING];
    capacity = 0;
    length = 0;
    if (decompressed != null) {
      decompressed.recycle();
    }
  }
}
