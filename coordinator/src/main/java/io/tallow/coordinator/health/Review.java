package io.tallow.coordinator.health;

import static io.tallow.coordinator.health.Health.NEVER;
import static io.tallow.coordinator.health.Health.SECOND;
import static io.tallow.coordinator.health.Liveness.SATURATED;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.node.SyncTimer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Turns the evidence of one moment into a verdict on every node. Silence is judged against the
 * host's own pauses, and service against the node's peers.
 */
final class Review {
  /** The longest that any verdict, or any failover, is put off. */
  static final long LONGEST_WAIT = 30 * SECOND;

  private static final int TIMES_THE_USUAL = 4;
  private static final int REVIEWS_AVERAGED = 60;

  /** A loop that lags by this much on average may be the cause of some late answers. */
  private static final int LAG_MILLIS = 10;

  private static final int FULL = 95;

  private final Health health;
  private final long now;
  private final Blame blame;
  private final boolean disksAreToBlame;
  private final long usualSync;
  private final long usualDiskSync;
  private final long usualWait;
  private final Set<NodeWatch> farFromTheirDisks;

  Review(Health health, NodeIdentity leader) {
    this.health = health;
    now = health.now;
    List<NodeWatch> up =
        health.nodes().stream().filter(node -> node.reply != null && health.isUp(node)).toList();
    up.forEach(this::noteLoad);
    List<NodeWatch> storage = ofRole(up, Role.STORAGE);
    List<String> useless =
        storage.stream()
            .filter(node -> node.uselessSince != NEVER)
            .map(node -> node.identity.host())
            .toList();
    disksAreToBlame =
        useless.size() * 3 > storage.size() && useless.stream().distinct().count() > 1;
    health.strained = storage.stream().filter(health::isBehind).count() * 2 > storage.size();
    health.tight = median(storage, node -> node.cores().waiting() - node.cores().running()) > 0;
    blame = new Blame(health, up, leader);
    usualSync = median(ofRole(up, Role.COORDINATOR), Review::syncMillis);
    usualDiskSync = Math.max(usualSync, median(ofRole(up, Role.DISK), Review::syncMillis));
    farFromTheirDisks = farFromTheirDisks(storage, ofRole(up, Role.DISK));
    usualWait = median(List.copyOf(health.hosts()), Review::unexplainedWait);
    health.commonPause = health.sharedBy(health.manyHosts(), this::lateness);
  }

  /** Takes whether an operator has taken a node out of use. */
  void run(Predicate<String> draining) {
    for (HostWatch host : health.hosts()) {
      long allowed = 2 * Math.max(health.commonPause, host.habit.longest(now));
      long limit =
          health.strained ? health.patience : Math.clamp(allowed, health.silence, health.patience);
      Finding ofHost =
          judge(host, host.nodes.size() > 1 ? Math.max(allowed, health.hostSilence) : limit);
      // Nodes that fell silent together were last heard up to one probe apart.
      boolean anySilent = false;
      for (NodeWatch node : host.nodes) {
        anySilent |= !node.gone && node.isMissed() && now - node.silentFrom > limit;
      }
      for (NodeWatch node : host.nodes) {
        Finding own = judge(node, limit, anySilent);
        node.evidence = node.gone ? own : ofHost.orWorse(own);
        if (node.finding.verdict() != HealthState.HEALTHY && draining.test(node.identity.name())) {
          node.excuse();
        }
        node.conclude(node.evidence, now);
      }
    }
  }

  private void noteLoad(NodeWatch node) {
    Probe.Cores cores = node.cores();
    node.load += (cores.occupied() - node.load) / REVIEWS_AVERAGED;
    if (cores.occupied() > SATURATED
        || (cores.areScarce() && cores.waiting() > 2 * cores.running())
        || (node.reply != null && node.reply.busy())) {
      node.behindAt = now;
      node.busyAt = now;
    }
    if (cores.areScarce() && cores.lagMillis() >= LAG_MILLIS) {
      health.hostOf(node).nodes.forEach(neighbour -> neighbour.busyAt = now);
    }
  }

  private long lateness(HostWatch host) {
    long longest = host.lately.longest(now);
    for (NodeWatch node : host.nodes) {
      if (!node.isDead() && !node.gone) {
        longest = Math.max(longest, now - node.dueAt);
      }
    }
    return longest;
  }

  private Finding judge(HostWatch host, long limit) {
    long silence = now - host.silentFrom;
    if (silence > Math.min(limit, health.patience)
        && host.nodes.stream()
            .anyMatch(node -> !node.gone && node.isMissed() && node.missedAt >= host.silentFrom)) {
      return dead(host.name + " is silent, to observers too");
    }
    Finding served = blame.of(host).orWorse(judgeCores(host));
    return silence > 2 * health.inquiry
        ? served.orWorse(new Finding(HealthState.SUSPECT, host.name + " is silent"))
        : served;
  }

  /** Requests are late for want of cores that its nodes do not use, and other hosts' are not. */
  private Finding judgeCores(HostWatch host) {
    boolean waitsMore =
        waitForEachRun(host) >= 100 && unexplainedWait(host) >= TIMES_THE_USUAL * usualWait;
    long used = sum(host, node -> node.cores().used());
    boolean starting = health.isStarting(host);
    host.isCrowded = waitsMore || used > (starting ? SATURATED : FULL);
    if (starting && (host.isCrowded || host.nodes.stream().anyMatch(this::isLate))) {
      host.pressedAt = health.uptime;
    }
    if (!waitsMore
        || used > SATURATED
        || health.strained
        || health.isCold(host)
        || host.nodes.stream().map(NodeWatch::cores).noneMatch(Review::keepsRequestsWaiting)) {
      host.fedAt = health.uptime;
    }
    return health.uptime - host.fedAt > 3 * SECOND
        ? new Finding(HealthState.STARVED, host.name + " has lost cores to other work")
        : Finding.HEALTHY;
  }

  private Finding judge(NodeWatch node, long limit, boolean besideASilentOne) {
    long silence = now - node.silentFrom;
    if (node.gone) {
      return dead("its process is gone");
    }
    if (node.isDead() && silence > health.hostSilence) {
      return node.evidence;
    }
    if (besideASilentOne && silence > limit * 2 / 3) {
      return dead("it is silent, to observers too");
    }
    if (now - node.dueAt > patienceWith(node)) {
      return dead("it does not answer the leader");
    }
    if (node.uselessSince != NEVER && (disksAreToBlame || health.isBehind(node))) {
      node.uselessSince = now;
    }
    if (node.uselessSince != NEVER && now - node.uselessSince > limit) {
      return dead("it cannot reach its disks");
    }
    Finding finding = blame.of(node);
    // A sync is timed on the node's loop.
    if (node.identity.role() != Role.STORAGE && !health.isBusy(node) && hasSlowDisk(node)) {
      finding = finding.orWorse(new Finding(HealthState.SLOW, "its disk is slow"));
    }
    if (!farFromTheirDisks.contains(node) || health.isBusy(node) || node.nearDisksAt == NEVER) {
      node.nearDisksAt = now;
    }
    // If the disks are slow for all, the others report it within this time.
    if (now - node.nearDisksAt > 3 * SECOND) {
      finding = finding.orWorse(new Finding(HealthState.SLOW, "it reaches the disks late"));
    }
    if (node.reply != null && !node.reply.healthy()) {
      finding = finding.orWorse(new Finding(HealthState.SUSPECT, "it cannot write"));
    }
    return health.isUp(node)
        ? finding
        : finding.orWorse(new Finding(HealthState.SUSPECT, "its answer is overdue"));
  }

  /** For a process that runs. One that is slow could not hand its regions over in time. */
  private long patienceWith(NodeWatch node) {
    if (node.identity.role() == Role.STORAGE
        && node.evidence.verdict().isWorseThan(HealthState.CUT_OFF)
        && !health.isBusy(node)) {
      return 3 * health.hostSilence;
    }
    boolean hasWork = health.strained || health.isBusy(node);
    return hasWork && node.reply != null && !node.isDead() ? 4 * health.patience : health.patience;
  }

  private boolean isLate(NodeWatch node) {
    return !node.isDead() && !health.isUp(node);
  }

  private static boolean keepsRequestsWaiting(Probe.Cores cores) {
    return cores.areScarce()
        && (cores.occupied() > SATURATED || cores.lagMillis() >= TIMES_THE_USUAL * LAG_MILLIS);
  }

  /** If many hosts' rounds are slow, or cores are short, moving regions would not help. */
  private Set<NodeWatch> farFromTheirDisks(List<NodeWatch> storage, List<NodeWatch> disks) {
    List<NodeWatch> far =
        storage.stream().filter(node -> syncMillis(node) > 2 * SyncTimer.SLOW.toMillis()).toList();
    long hosts = far.stream().map(health::hostOf).distinct().count();
    boolean standOut =
        hosts > 0
            && 3 * hosts <= health.hosts().size()
            && !health.strained
            && !health.tight
            && disks.stream().filter(health::isBusy).count() * 3 <= disks.size();
    return standOut ? Set.copyOf(far) : Set.of();
  }

  private boolean hasSlowDisk(NodeWatch node) {
    long usual = node.identity.role() == Role.DISK ? usualDiskSync : usualSync;
    Probe.Reply reply = node.reply;
    return (reply != null && reply.disk() != null && reply.disk().slow())
        || syncMillis(node) > Math.max(SyncTimer.SLOW.toMillis(), TIMES_THE_USUAL * usual);
  }

  private static long syncMillis(NodeWatch node) {
    return node.reply == null ? 0 : node.reply.syncMillis();
  }

  /** How long its loops wait for a core, in percent of how long they run. */
  private static long waitForEachRun(HostWatch host) {
    long running = sum(host, node -> node.cores().running());
    return 100 * sum(host, node -> node.cores().waiting()) / Math.max(1, running);
  }

  /** Waits grow as idle time shrinks, so this is about the same on a busy host and a calm one. */
  private static long unexplainedWait(HostWatch host) {
    return waitForEachRun(host) * Math.max(0, 100 - sum(host, node -> node.cores().used()));
  }

  private static long sum(HostWatch host, ToLongFunction<NodeWatch> value) {
    long sum = 0;
    for (NodeWatch node : host.nodes) {
      sum += value.applyAsLong(node);
    }
    return sum;
  }

  private static <T> long median(List<T> all, ToLongFunction<T> value) {
    return all.isEmpty()
        ? 0
        : all.stream().mapToLong(value).sorted().toArray()[(all.size() - 1) / 2];
  }

  private static List<NodeWatch> ofRole(List<NodeWatch> nodes, Role role) {
    return nodes.stream().filter(node -> node.identity.role() == role).toList();
  }

  private static Finding dead(String reason) {
    return new Finding(HealthState.DEAD, reason);
  }
}
