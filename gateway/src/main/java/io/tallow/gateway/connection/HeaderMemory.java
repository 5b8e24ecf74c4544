package io.tallow.gateway.connection;

import io.netty.channel.Channel;
import io.tallow.model.memory.MemoryBudget;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Charges for requests' heads. A token shows only at a head's end, so the longest unused heads
 * without one make way for a newcomer before their share is full. Use it on the connections' loop.
 */
public final class HeaderMemory {
  private static final int FREE_BYTES = 4 << 10;

  /** Not {@link Holding#STRANGERS}, whose unread replies may fill their share. */
  private static final String NOT_YET_KNOWN = "\0heads";

  private final MemoryBudget buffers;
  private final long mostUnknownBytes;
  private final SequencedSet<Head> unknown = new LinkedHashSet<>();
  private long unknownBytes;

  public HeaderMemory(MemoryBudget buffers) {
    this.buffers = buffers;
    // Well below their share, since a closed connection's memory returns only in the next turn.
    this.mostUnknownBytes = buffers.largest() / 6;
  }

  public Head of(Channel channel) {
    var head = new Head(channel);
    channel.closeFuture().addListener(_ -> head.count(0));
    return head;
  }

  /** That of one connection's latest request. */
  public final class Head {
    private final Channel channel;
    private final Holding holding;
    private boolean isKnown;
    private long counted;
    private long headBytes;
    private long recordBytes;

    private Head(Channel channel) {
      this.channel = channel;
      holding = new Holding(buffers, channel, FREE_BYTES);
      holding.chargeTo(NOT_YET_KNOWN);
    }

    public void holdOrClose(long bytes) {
      headBytes = bytes;
      charge(headBytes + recordBytes);
    }

    /** Adds a half-sent TLS record, in place of an earlier one. */
    void holdRecordOrClose(long bytes) {
      if (bytes != recordBytes) {
        recordBytes = bytes;
        charge(headBytes + recordBytes);
      }
    }

    private void charge(long bytes) {
      if (!isKnown && channel.isOpen()) {
        count(Math.max(0, bytes - FREE_BYTES));
        while (unknownBytes > mostUnknownBytes && !unknown.getFirst().equals(this)) {
          Head oldest = unknown.getFirst();
          oldest.count(0);
          Holding.closeAtOnce(oldest.channel);
        }
      }
      holding.holdOrClose(bytes);
    }

    public void chargeTo(String tenant) {
      isKnown = !tenant.equals(Holding.STRANGERS);
      if (isKnown) {
        count(0);
      }
      holding.chargeTo(isKnown ? tenant : NOT_YET_KNOWN);
    }

    private void count(long bytes) {
      if (bytes != counted) {
        unknownBytes += bytes - counted;
        counted = bytes;
        unknown.remove(this);
        if (bytes > 0) {
          unknown.add(this);
        }
      }
    }
  }
}
