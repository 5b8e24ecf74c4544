package io.tallow.gateway.connection;

import static java.util.Comparator.comparingLong;

import io.netty.channel.Channel;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps what connections hold for long, such as prepared statements and half-sent messages, from
 * filling the memory for bodies. A few tenants in a row would leave nothing for anyone's writes. So
 * all connections together may keep only what one request may. Use it on the connections' loop.
 */
final class LastingMemory {
  private static final int SECONDS_BETWEEN_LOOKS = 1;

  private final Set<Holder> holders = new LinkedHashSet<>();
  private boolean watching;
  private long preparedInAll;

  /** One connection's account. */
  final class Holder {
    private final Reservation memory;
    private final LongSupplier waitingCopy;
    private final Consumer<TallowException> end;
    private long prepared;

    /** What its COPY held at the last look, if no message has come since. */
    private long silentCopy;

    /** The least that it has held since the last look. A batch or a message comes and goes. */
    private long lasting;

    private Holder(Reservation memory, LongSupplier waitingCopy, Consumer<TallowException> end) {
      this.memory = memory;
      this.waitingCopy = waitingCopy;
      this.end = end;
    }

    /**
     * Prepared statements count at once, or new connections could refill the memory after each
     * look.
     */
    void noteMessageHandled(long preparedBytes) {
      lasting = lasting == 0 ? 0 : Math.min(lasting, memory.held());
      silentCopy = 0;
      if (preparedBytes != prepared && holders.contains(this)) {
        countPrepared(preparedBytes);
        if (preparedInAll > memory.largest()) {
          trimTo(memory.largest());
        }
      }
    }

    private void countPrepared(long bytes) {
      preparedInAll += bytes - prepared;
      prepared = bytes;
    }

    private long kept() {
      return Math.max(lasting, prepared) + silentCopy;
    }

    private void beginPeriod() {
      lasting = memory.held();
      silentCopy = waitingCopy.getAsLong();
    }
  }

  /** Closing the channel must free the reservation. {@code explain} tells the client why. */
  Holder watch(
      Channel channel,
      Reservation memory,
      LongSupplier waitingCopy,
      Consumer<TallowException> explain) {
    var holder =
        new Holder(
            memory,
            waitingCopy,
            reason -> {
              explain.accept(reason);
              Holding.closeAtOnce(channel);
            });
    holders.add(holder);
    channel
        .closeFuture()
        .addListener(_ -> {
          holders.remove(holder);
          holder.countPrepared(0);
        });
    if (!watching) {
      lookLater(channel.eventLoop(), memory.largest());
    }
    return holder;
  }

  private void lookLater(ScheduledExecutorService loop, long limit) {
    watching = !holders.isEmpty();
    if (watching) {
      var _ =
          loop.schedule(
              () -> {
                lookLater(loop, limit);
                trimTo(limit);
                holders.forEach(Holder::beginPeriod);
              },
              SECONDS_BETWEEN_LOOKS,
              TimeUnit.SECONDS);
    }
  }

  /** The tenant that keeps most loses its largest connection. */
  private void trimTo(long limit) {
    long total = sum(holders);
    if (total <= limit) {
      return;
    }
    Map<String, List<Holder>> byTenant = new TreeMap<>();
    for (Holder holder : holders) {
      if (holder.kept() > 0) {
        byTenant.computeIfAbsent(holder.memory.tenant(), _ -> new ArrayList<>()).add(holder);
      }
    }
    while (total > limit) {
      List<Holder> heaviest = Collections.max(byTenant.values(), comparingLong(LastingMemory::sum));
      Holder largest = Collections.max(heaviest, comparingLong(Holder::kept));
      heaviest.remove(largest);
      total -= largest.kept();
      largest.end.accept(
          new TallowException(
              ErrorCode.OVERLOADED,
              "this connection was closed, since prepared statements, unfinished messages and"
                  + " silent COPYs filled a gateway's memory for request bodies"));
    }
  }

  private static long sum(Collection<Holder> some) {
    return some.stream().mapToLong(Holder::kept).sum();
  }
}
