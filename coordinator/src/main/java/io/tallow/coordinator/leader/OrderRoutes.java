package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Deputies;
import io.tallow.coordinator.state.Node;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DeputyRequest.Columns;
import io.tallow.wire.DeputyRequest.Order;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.ApplyRegions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a flood of orders through the owners' deputies, and each table's columns only once to each.
 * The link then also has a few busy connections, which recover from a lost packet at once, in place
 * of thousands that each wait for a timer.
 *
 * <p>To the safety rules a deputy is part of the network. Columns are known by a random key, so a
 * deputy either has the very list or refuses the orders. Their caller then sends them directly.
 */
final class OrderRoutes {
  /** A flood ebbs and flows as failovers finish. */
  private static final long FLOOD_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  private record Sent(long key, List<Column> columns) {}

  /** One life of a deputy, and what it should hold. */
  final class Route {
    final NodeIdentity deputy;
    private final Map<Long, Sent> byTable = new HashMap<>();
    private long count;
    private long usedAt = term.nanoTime();

    private Route(NodeIdentity deputy) {
      this.deputy = deputy;
    }

    boolean has(TableSchema table) {
      Sent sent = byTable.get(table.id());
      return sent != null && sent.columns().equals(table.columns());
    }

    /** The callback gets a failure as soon as the owner has another deputy. */
    void send(Node owner, ApplyRegions orders, Duration timeout, Term.Callback<Applied> callback) {
      Map<Long, List<Column>> none = new HashMap<>();
      List<Columns> columns = new ArrayList<>();
      for (RegionSpec spec : orders.specs()) {
        if (none.put(spec.schema().id(), List.of()) == null) {
          columns.add(columnsOf(spec.schema()));
        }
      }
      var errand = new Errand(owner, deputy, callback);
      errands.add(errand);
      lookLater();
      term.call(
          deputy.address(),
          new Order(
              owner.identity().address(), orders.withColumns(none), columns, timeout.toMillis()),
          timeout,
          (reply, failure) -> {
            if (failure instanceof CallFailure
                || (failure instanceof TallowException refusal
                    && refusal.code() == ErrorCode.UNKNOWN_OBJECT)) {
              routes.remove(deputy, this);
            }
            if (errands.remove(errand)) {
              callback.ended(reply, failure);
            }
          });
    }

    private Columns columnsOf(TableSchema table) {
      Sent sent = byTable.get(table.id());
      if (sent != null && has(table)) {
        return new Columns(table.id(), sent.key(), null);
      }
      count += table.columns().size();
      long key = count > Columns.MOST_KEPT ? 0 : term.random().nextLong(1, Long.MAX_VALUE);
      if (key != 0) {
        byTable.put(table.id(), new Sent(key, table.columns()));
      }
      return new Columns(table.id(), key, table.columns());
    }
  }

  private record Errand(Node owner, NodeIdentity deputy, Term.Callback<Applied> callback) {}

  private final Term term;
  private final Deputies deputies;
  private final BooleanSupplier isFlood;
  private final Map<NodeIdentity, Route> routes = new HashMap<>();
  private final Set<Errand> errands = new LinkedHashSet<>();
  private long floodUntil;
  private boolean isLooking;

  OrderRoutes(Term term, Deputies deputies, BooleanSupplier isFlood) {
    this.term = term;
    this.deputies = deputies;
    this.isFlood = isFlood;
    floodUntil = term.nanoTime();
  }

  /** Returns null if orders should go directly. */
  @Nullable Route to(Node owner) {
    long now = term.nanoTime();
    NodeIdentity deputy = deputies.of(owner);
    if (deputy != null && isFlood.getAsBoolean()) {
      floodUntil = now + FLOOD_NANOS;
    }
    routes.values().removeIf(route -> now - route.usedAt > Columns.KEPT_FOR.toNanos());
    if (deputy == null || now - floodUntil >= 0) {
      return null;
    }
    Route route = routes.computeIfAbsent(deputy, Route::new);
    route.usedAt = now;
    return route;
  }

  private void lookLater() {
    if (!isLooking && !errands.isEmpty()) {
      isLooking = true;
      term.schedule(LOOK_PERIOD, this::giveUpOnFormerDeputies);
    }
  }

  private void giveUpOnFormerDeputies() {
    isLooking = false;
    for (Errand errand : List.copyOf(errands)) {
      if (!errand.deputy().equals(deputies.of(errand.owner()))) {
        errands.remove(errand);
        errand
            .callback()
            .ended(null, new CallFailure(CallFailure.Kind.LOST, errand.deputy().address()));
      }
    }
    lookLater();
  }
}
