package io.tallow.procedure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which procedure runs next. It is all derived from the ledger, and waking a procedure
 * needlessly is always safe, because whether it may run is decided afresh each time.
 */
final class Scheduler<P extends Step<P>> {
  /** A backlog must not make the timer's work grow, or the backlog would feed itself. */
  private static final int TOPICS_A_RECHECK = 64;

  private final Ledger<P> ledger;
  private final LockTable locks = new LockTable();
  private final Set<Long> overtaking = new HashSet<>();
  private final Admission admission;
  private final Map<Long, TreeSet<Long>> children = new HashMap<>();
  private final Map<String, Integer> unfinishedByTenant = new HashMap<>();
  private final Map<Object, Set<Long>> sleepers = new LinkedHashMap<>();

  /** The topics on which the cluster's own work sleeps. */
  private final Set<Object> urgentTopics = new LinkedHashSet<>();

  private final SequencedSet<Long> first = new LinkedHashSet<>();

  /** The cluster's own work goes next, so that no burst of schema changes delays it (S3). */
  private final SequencedSet<Long> urgent = new LinkedHashSet<>();

  private final SequencedSet<Long> ordinary = new LinkedHashSet<>();

  Scheduler(Ledger<P> ledger, Limits limits) {
    this.ledger = ledger;
    this.admission = new Admission(limits);
    ledger.unfinished().forEach(this::add);
  }

  void add(Procedure<P> procedure) {
    locks.request(procedure.id(), procedure.locks());
    if (procedure.parent() != Procedure.NO_PARENT) {
      children.computeIfAbsent(procedure.parent(), _ -> new TreeSet<>()).add(procedure.id());
    }
    if (procedure.tenant() != null) {
      unfinishedByTenant.merge(procedure.tenant(), 1, Integer::sum);
    }
    wake(procedure.id());
  }

  void remove(Procedure<P> procedure) {
    overtaking.remove(procedure.id());
    locks.release(procedure.id(), procedure.locks(), this::wake);
    TreeSet<Long> siblings = children.get(procedure.parent());
    if (siblings != null && siblings.remove(procedure.id()) && siblings.isEmpty()) {
      children.remove(procedure.parent());
      wake(procedure.parent());
    }
    String tenant = procedure.tenant();
    if (tenant != null) {
      admission.leave(tenant, procedure.id());
      unfinishedByTenant.computeIfPresent(tenant, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  void letOvertake(long id) {
    overtaking.add(id);
  }

  void wake(long id) {
    Procedure<P> procedure = ledger.find(id);
    if (procedure != null && procedure.step().goesFirst()) {
      first.add(id);
    } else if (procedure != null) {
      (procedure.tenant() == null ? urgent : ordinary).add(id);
    }
  }

  void sleep(long id, Object topic) {
    sleepers.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(id);
    if (ledger.get(id).tenant() == null) {
      urgentTopics.add(topic);
    }
  }

  /** Returns whether anything slept on the topic. */
  boolean signal(Object topic) {
    Set<Long> woken = sleepers.remove(topic);
    if (woken != null) {
      urgentTopics.remove(topic);
      woken.forEach(this::wake);
    }
    return woken != null;
  }

  /** Wakes the cluster's own work, and those of the tenants' that have slept longest. */
  void recheck() {
    List.copyOf(urgentTopics).forEach(this::signal);
    sleepers.keySet().stream().limit(TOPICS_A_RECHECK).toList().forEach(this::signal);
  }

  /** The next procedure that may run a step, or null if there is none. */
  @Nullable Procedure<P> next(boolean urgentOnly, BooleanSupplier admits) {
    while (true) {
      SequencedSet<Long> own = first.isEmpty() ? urgent : first;
      Long id = own.isEmpty() ? nextOrdinary(urgentOnly, admits) : own.removeFirst();
      if (id == null) {
        return null;
      }
      Procedure<P> procedure = ledger.find(id);
      if (procedure != null && mayRun(procedure)) {
        return procedure;
      }
    }
  }

  private @Nullable Long nextOrdinary(boolean urgentOnly, BooleanSupplier admits) {
    if (urgentOnly) {
      return null;
    }
    if (!ordinary.isEmpty()) {
      return ordinary.removeFirst();
    }
    return admission.countReady() > 0 && admits.getAsBoolean() ? admission.admitNext() : null;
  }

  private boolean mayRun(Procedure<P> procedure) {
    String tenant = procedure.tenant();
    if (obstacle(procedure) != null) {
      // One that is stopped, perhaps for good, must not use up its tenant's share.
      if (tenant != null) {
        admission.leave(tenant, procedure.id());
      }
      return false;
    }
    if (tenant != null && !admission.isAdmitted(tenant, procedure.id())) {
      admission.enqueue(tenant, procedure.id());
      return false;
    }
    return true;
  }

  /** What keeps a procedure from running its step, apart from admission. */
  @Nullable String obstacle(Procedure<P> procedure) {
    boolean mayStop = !procedure.step().interruptsService();
    if (mayStop && procedure.suspended()) {
      return "operator (suspended)";
    }
    LockTable.Blocker blocker = locks.blocker(procedure.id(), procedure.locks());
    if (blocker != null && !overtaking.contains(procedure.id())) {
      return "lock " + blocker.lock() + " (procedure " + blocker.procedure() + ")";
    }
    TreeSet<Long> unfinished = children.get(procedure.id());
    if (unfinished != null) {
      return "child procedure " + unfinished.first();
    }
    boolean held = mayStop && ledger.holds().stream().anyMatch(hold -> hold.stops(procedure));
    return held ? "operator (held at " + procedure.step().name() + ")" : null;
  }

  @Nullable Procedure<P> blockerOf(Procedure<P> procedure) {
    LockTable.Blocker blocker = locks.blocker(procedure.id(), procedure.locks());
    return blocker == null ? null : ledger.get(blocker.procedure());
  }

  boolean holdsLocks(Procedure<P> procedure) {
    return locks.blocker(procedure.id(), procedure.locks()) == null;
  }

  boolean isAdmitted(Procedure<P> procedure) {
    return procedure.tenant() == null || admission.isAdmitted(procedure.tenant(), procedure.id());
  }

  List<Long> childrenOf(long id) {
    return List.copyOf(children.getOrDefault(id, new TreeSet<>()));
  }

  int countReady() {
    return ordinary.size() + admission.countReady();
  }

  int unfinishedOf(String tenant) {
    return unfinishedByTenant.getOrDefault(tenant, 0);
  }
}
