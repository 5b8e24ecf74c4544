package io.tallow.gateway.connection;

import io.netty.channel.Channel;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import org.jspecify.annotations.Nullable;

/** Charges for one kind of bytes that a connection holds, until it closes. Use it on its loop. */
public final class Holding {
  /** The tenant of clients that have shown no token. No database has this name. */
  public static final String STRANGERS = "\0strangers";

  private final MemoryBudget budget;
  private final Channel channel;
  private final long freeBytes;
  private String tenant = STRANGERS;
  private @Nullable Reservation memory;

  /** The free bytes are never refused. The limit on connections bounds their sum. */
  public Holding(MemoryBudget budget, Channel channel, long freeBytes) {
    this.budget = budget;
    this.channel = channel;
    this.freeBytes = freeBytes;
    channel.closeFuture().addListener(_ -> releaseLater());
  }

  /** A closed connection keeps its objects until the loop has read all its other sockets. */
  private void releaseLater() {
    if (memory != null) {
      channel.eventLoop().execute(memory::close);
    }
  }

  /** For a closed connection that has already let go of its objects. */
  void releaseNow() {
    if (memory != null) {
      memory.close();
    }
  }

  /** Moves the charge to another tenant, or closes the connection if that one has no room. */
  public void chargeTo(String payer) {
    if (!payer.equals(tenant)) {
      long held = memory == null ? 0 : freeBytes + memory.held();
      hold(0);
      tenant = payer;
      holdOrClose(held);
    }
  }

  /** Makes the charge that for this many bytes, or throws like {@link Reservation#charge}. */
  public void hold(long bytes) {
    if (!channel.isOpen()) {
      return;
    }
    long due = bytes - freeBytes;
    if (due > 0) {
      memory = memory == null ? budget.open(tenant) : memory;
      memory.release(memory.held() - due);
      memory.growTo(due);
    } else if (memory != null) {
      memory.close();
      memory = null;
    }
  }

  public boolean tryHold(long bytes) {
    try {
      hold(bytes);
      return true;
    } catch (TallowException _) {
      return false;
    }
  }

  /** For bytes that are there already, so that only the connection's end can free them. */
  public void holdOrClose(long bytes) {
    if (!tryHold(bytes)) {
      closeAtOnce(channel);
    }
  }

  /** It closes below TLS, whose farewell would wait behind the unsent bytes. */
  static void closeAtOnce(Channel channel) {
    channel.pipeline().firstContext().close();
  }
}
