package io.tallow.gateway.connection;

import io.netty.channel.Channel;
import io.tallow.model.memory.MemoryBudget;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Gives each HTTP connection one account for all that it holds: its request's head, bytes that wait
 * to be read, and a reply that the socket has not taken. A token shows only at a head's end, so the
 * longest unused accounts without one are closed before their share is full. That leaves room for a
 * newcomer. Use it on the connections' loop.
 */
public final class ConnectionMemory {
  /** A usual head, and either one read or a short reply. */
  private static final int FREE_BYTES = 6 << 10;

  /** Not {@link Holding#STRANGERS}, whose share PostgreSQL connections may fill. */
  private static final String NOT_YET_KNOWN = "\0heads";

  private final MemoryBudget buffers;
  private final long mostUnknownBytes;
  private final SequencedSet<Account> unknown = new LinkedHashSet<>();
  private long unknownBytes;

  public ConnectionMemory(MemoryBudget buffers) {
    this.buffers = buffers;
    // Well below their share, since a closed connection's memory may return only in the next turn.
    this.mostUnknownBytes = buffers.largest() / 6;
  }

  public Account of(Channel channel) {
    var account = new Account(channel);
    channel.closeFuture().addListener(_ -> account.countAsUnknown(0));
    return account;
  }

  /** One connection's. Within its free bytes, it is only a few numbers. */
  public final class Account {
    private final Channel channel;
    private final Holding holding;
    private boolean isKnown;
    private boolean isCharged;
    private long countedAsUnknown;
    private long requestBytes;
    private long replyBytes;
    private long recordBytes;

    private Account(Channel channel) {
      this.channel = channel;
      holding = new Holding(buffers, channel, FREE_BYTES);
      holding.chargeTo(NOT_YET_KNOWN);
    }

    /** Sets what the connection holds of requests, and closes it if there is no room. */
    public void holdRequestOrClose(long bytes) {
      requestBytes = bytes;
      chargeOrClose();
    }

    /**
     * Says that the closed connection has let go of its request. Otherwise its memory would return
     * only in the next turn, too late for a newcomer behind a flood.
     */
    public void noteRequestDropped() {
      if (replyBytes == 0 && recordBytes == 0) {
        holding.releaseNow();
      }
    }

    public void holdReplyOrClose(long bytes) {
      replyBytes = bytes;
      chargeOrClose();
    }

    /** Charges for a reply ahead of sending it, or throws. */
    public void holdReply(long bytes) {
      if (needsCharge(requestBytes + bytes + recordBytes)) {
        holding.hold(requestBytes + bytes + recordBytes);
      }
      replyBytes = bytes;
    }

    /** The same for a half-sent TLS record. */
    void holdRecordOrClose(long bytes) {
      recordBytes = bytes;
      chargeOrClose();
    }

    public void chargeTo(String tenant) {
      isKnown = !tenant.equals(Holding.STRANGERS);
      if (isKnown) {
        countAsUnknown(0);
      }
      holding.chargeTo(isKnown ? tenant : NOT_YET_KNOWN);
    }

    private void chargeOrClose() {
      long total = requestBytes + replyBytes + recordBytes;
      if (needsCharge(total)) {
        holding.holdOrClose(total);
      }
    }

    /** Makes room among those without a token too. */
    private boolean needsCharge(long total) {
      if (!isCharged && total <= FREE_BYTES) {
        return false;
      }
      isCharged = total > FREE_BYTES;
      if (!isKnown && channel.isOpen()) {
        countAsUnknown(Math.max(0, total - FREE_BYTES));
        while (unknownBytes > mostUnknownBytes && !unknown.getFirst().equals(this)) {
          Account oldest = unknown.getFirst();
          oldest.countAsUnknown(0);
          Holding.closeAtOnce(oldest.channel);
        }
      }
      return true;
    }

    private void countAsUnknown(long bytes) {
      if (bytes != countedAsUnknown) {
        unknownBytes += bytes - countedAsUnknown;
        countedAsUnknown = bytes;
        unknown.remove(this);
        if (bytes > 0) {
          unknown.add(this);
        }
      }
    }
  }
}
