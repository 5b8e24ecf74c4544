package io.tallow.gateway.connection;

import static java.util.Comparator.comparingInt;

import io.netty.channel.Channel;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections that one port may have. One tenant may use them all while nobody else asks. On a
 * full port, a newcomer takes the place of the longest unused one of whoever has most. Use it on
 * the connections' loop.
 */
public final class ConnectionLimiter {
  /** Room for clients to say who they are, even when every place is taken. */
  private static final int LOBBY = 256;

  private final int limit;
  private final SequencedSet<Place> strangers = new LinkedHashSet<>();
  private final Map<String, SequencedSet<Place>> byOwner = new HashMap<>();
  private final LastingMemory lastingMemory = new LastingMemory();
  private int owned;

  public ConnectionLimiter(int limit) {
    this.limit = limit;
  }

  /** Lets a new connection in, if need be at the cost of the oldest that has shown no token. */
  public Place enter(Channel channel) {
    if (owned + strangers.size() >= limit + LOBBY) {
      strangers.getFirst().evict();
    }
    var place = new Place(channel);
    strangers.add(place);
    channel.closeFuture().addListener(_ -> place.leave());
    return place;
  }

  private void makeRoomFor(String owner) {
    SequencedSet<Place> most = Collections.max(byOwner.values(), comparingInt(SequencedSet::size));
    SequencedSet<Place> own = byOwner.get(owner);
    if (most.size() <= (own == null ? 0 : own.size()) + 1) {
      throw new TallowException(ErrorCode.OVERLOADED, "too many clients: the limit is " + limit);
    }
    most.getFirst().evict();
  }

  /** One connection's. */
  public final class Place {
    private final Channel channel;
    private @Nullable String owner;
    private LastingMemory.@Nullable Holder holder;
    private boolean left;

    private Place(Channel channel) {
      this.channel = channel;
    }

    /** Notes whose token the connection has shown, or throws OVERLOADED if there is no place. */
    public void takeFor(String tenant) {
      if (left) {
        return;
      }
      if (!tenant.equals(owner)) {
        if (owner == null && owned == limit) {
          makeRoomFor(tenant);
        }
        vacate();
        owner = tenant;
        owned++;
      }
      byOwner.computeIfAbsent(tenant, _ -> new LinkedHashSet<>()).addLast(this);
    }

    public void noteUse() {
      if (owner != null) {
        takeFor(owner);
      }
    }

    /** The connection may be closed if it keeps much of these for long, after {@code explain}. */
    public void watch(
        Reservation memory, LongSupplier waitingCopy, Consumer<TallowException> explain) {
      holder = lastingMemory.watch(channel, memory, waitingCopy, explain);
    }

    public void noteMessageHandled(long preparedBytes) {
      if (holder != null) {
        holder.noteMessageHandled(preparedBytes);
      }
    }

    private void evict() {
      leave();
      Holding.closeAtOnce(channel);
    }

    private void leave() {
      left = true;
      vacate();
    }

    private void vacate() {
      if (owner == null) {
        strangers.remove(this);
      } else {
        byOwner.computeIfPresent(owner, (_, own) -> own.remove(this) && own.isEmpty() ? null : own);
        owner = null;
        owned--;
      }
    }
  }
}
