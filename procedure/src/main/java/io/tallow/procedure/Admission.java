package io.tallow.procedure;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lets tenants' procedures start in turns, one tenant after another, within the limits. */
final class Admission {
  private static final class Tenant {
    final TreeSet<Long> waiting = new TreeSet<>();
    final TreeSet<Long> running = new TreeSet<>();
  }

  private final Limits limits;
  private final Map<String, Tenant> tenants = new HashMap<>();

  /** Tenants with a procedure waiting and room of their own, next in turn first. */
  private final SequencedSet<Tenant> turns = new LinkedHashSet<>();

  private int running;

  Admission(Limits limits) {
    this.limits = limits;
  }

  boolean isAdmitted(String name, long id) {
    Tenant tenant = tenants.get(name);
    return tenant != null && tenant.running.contains(id);
  }

  void enqueue(String name, long id) {
    Tenant tenant = tenants.computeIfAbsent(name, _ -> new Tenant());
    tenant.waiting.add(id);
    updateTurn(tenant);
  }

  /** Admits the procedure that is next in turn, if there is one and room for it. */
  @Nullable Long admitNext() {
    if (running >= limits.running() || turns.isEmpty()) {
      return null;
    }
    Tenant tenant = turns.removeFirst();
    long id = tenant.waiting.removeFirst();
    tenant.running.add(id);
    running++;
    updateTurn(tenant);
    return id;
  }

  /** How many tenants could have a procedure admitted now. */
  int countReady() {
    return Math.min(turns.size(), limits.running() - running);
  }

  /** Takes a procedure out, whether it was waiting or running. */
  void leave(String name, long id) {
    Tenant tenant = tenants.get(name);
    if (tenant == null) {
      return;
    }
    tenant.waiting.remove(id);
    if (tenant.running.remove(id)) {
      running--;
    }
    updateTurn(tenant);
    if (tenant.waiting.isEmpty() && tenant.running.isEmpty()) {
      tenants.remove(name);
    }
  }

  private void updateTurn(Tenant tenant) {
    if (!tenant.waiting.isEmpty() && tenant.running.size() < limits.runningPerTenant()) {
      turns.add(tenant);
    } else {
      turns.remove(tenant);
    }
  }
}
