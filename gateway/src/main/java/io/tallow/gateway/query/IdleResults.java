package io.tallow.gateway.query;

import static java.util.Comparator.comparingLong;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps results that wait for their clients from filling the memory for queries. Each tenant leaves
 * half of what it finds, but a few in a row would leave nothing, for as long as they like. So all
 * such results together may hold only what one query may. Use it on the loop.
 */
final class IdleResults {
  private static final Duration IDLE_AFTER = Duration.ofMillis(250);

  private static final class Tenant {
    final Deque<RunningStatement> longestIdleFirst = new ArrayDeque<>();
    long bytes;
  }

  private final Loop loop;
  private final Collection<RunningStatement> running;
  private boolean watching;

  IdleResults(Loop loop, Collection<RunningStatement> running) {
    this.loop = loop;
    this.running = running;
  }

  /** Call it when a statement begins to wait. It sets no timer while there is room. */
  void watch(MemoryBudget memory) {
    if (!watching && memory.held() > memory.largest()) {
      watching = true;
      loop.schedule(
          IDLE_AFTER,
          () -> {
            watching = false;
            trimTo(memory.largest());
            watch(memory);
          });
    }
  }

  private void trimTo(long limit) {
    Collection<Tenant> tenants = idleByTenant();
    long total = tenants.stream().mapToLong(tenant -> tenant.bytes).sum();
    while (total > limit) {
      Tenant heaviest = Collections.max(tenants, comparingLong(tenant -> tenant.bytes));
      RunningStatement closed = heaviest.longestIdleFirst.remove();
      long freed =
          heaviest.longestIdleFirst.isEmpty() ? heaviest.bytes : closed.job().memory().held();
      heaviest.bytes -= freed;
      total -= freed;
      closed.interrupt(
          new TallowException(
              ErrorCode.OVERLOADED,
              "this result was closed, since unread results filled a gateway's memory for queries"));
    }
  }

  private Collection<Tenant> idleByTenant() {
    long now = loop.nanoTime();
    Map<String, Tenant> tenants = new TreeMap<>();
    running.stream()
        .filter(statement -> statement.isCancellable() && !statement.job().isStopped())
        .filter(statement -> statement.idleNanosAt(now) >= IDLE_AFTER.toNanos())
        .sorted(comparingLong(statement -> -statement.idleNanosAt(now)))
        .forEach(statement -> {
          Tenant tenant = tenants.computeIfAbsent(statement.job().tenant(), _ -> new Tenant());
          tenant.longestIdleFirst.add(statement);
          tenant.bytes += statement.job().memory().held();
        });
    return tenants.values();
  }
}
