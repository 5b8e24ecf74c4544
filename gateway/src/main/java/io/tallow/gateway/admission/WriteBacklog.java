package io.tallow.gateway.admission;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a tenant's unfinished writes to about what the cluster finishes for it in a second. With a
 * longer queue, each write would be worked on just before it timed out, and none would succeed.
 * Bursts pass, since nothing is refused until a write has waited. Use it on its loop.
 */
public final class WriteBacklog {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long LONG_WAIT = Duration.ofMillis(500).toNanos();

  /** Enough for a tenant's writes to wait through a failover of some of its regions. */
  private static final long ALWAYS_ADMITTED_BYTES = 4 << 20;

  /** A client that waits for its replies on a few connections slows down by itself. */
  private static final int ALWAYS_ADMITTED_WRITES = 64;

  private static final class Tenant {
    /** By ticket, oldest first: when each write began. */
    final LinkedHashMap<Long, Long> unfinished = new LinkedHashMap<>();

    long unfinishedBytes;
    long secondStart;
    long finishedThisSecond;
    long finishedLastSecond;

    void advanceTo(long now) {
      if (now - secondStart >= SECOND) {
        finishedLastSecond = now - secondStart < 2 * SECOND ? finishedThisSecond : 0;
        finishedThisSecond = 0;
        secondStart = now;
      }
    }
  }

  private final Loop loop;
  private final Map<String, Tenant> tenants = new HashMap<>();
  private long tickets;

  public WriteBacklog(Loop loop) {
    this.loop = loop;
  }

  /** Throws OVERLOADED if another write would only wait. Call it before the body is read. */
  public void admit(String name) {
    Tenant tenant = tenants.get(name);
    if (tenant == null || tenant.unfinished.size() < ALWAYS_ADMITTED_WRITES) {
      return;
    }
    long now = loop.nanoTime();
    tenant.advanceTo(now);
    long finished = Math.max(tenant.finishedLastSecond, tenant.finishedThisSecond);
    if (now - tenant.unfinished.values().iterator().next() > LONG_WAIT
        && tenant.unfinishedBytes > ALWAYS_ADMITTED_BYTES + finished) {
      throw new TallowException(
          ErrorCode.OVERLOADED, "the database's earlier writes are still waiting");
    }
  }

  /** Counts a write until it ends. */
  public void track(String name, long bytes, CompletableFuture<?> write) {
    Tenant tenant = tenants.computeIfAbsent(name, _ -> new Tenant());
    long ticket = tickets++;
    tenant.unfinished.put(ticket, loop.nanoTime());
    tenant.unfinishedBytes += bytes;
    write.whenComplete((_, failure) -> {
      tenant.unfinished.remove(ticket);
      tenant.unfinishedBytes -= bytes;
      tenant.advanceTo(loop.nanoTime());
      tenant.finishedThisSecond += failure == null ? bytes : 0;
      if (tenant.unfinished.isEmpty()) {
        tenants.remove(name);
      }
    });
  }
}
