package io.tallow.coordinator.health;

import static io.tallow.coordinator.health.Fitness.SATURATED;
import static io.tallow.coordinator.health.Health.NEVER;
import static io.tallow.coordinator.health.Health.SECOND;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.node.SyncTimer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the evidence of one moment into a verdict on every node. Silence is judged against the
 * host's own pauses, and service against the node's peers.
 */
final class Review {
  /** The longest wait for something that no client needs, such as a node without regions. */
  static final long LONGEST_WAIT = 30 * SECOND;

  /**
   * The longest that a failover which could finish is put off, for all reasons together. The rest
   * of the promised 30 s is for the failover itself.
   */
  static final long LONGEST_EXCUSE = 25 * SECOND;

  private static final int TIMES_THE_USUAL = 4;
  private static final double LOAD_AVERAGED_OVER = 3.0 * SECOND;

  /** A loop that lags by this much on average may be the cause of some late answers. */
  private static final int LAG_MILLIS = 10;

  private static final int FULL = 95;

  private final Health health;
  private final long now;

  /** A large cluster is reviewed less often, so each of its reviews counts for more. */
  private final double weightOfLoad;

  private final Blame blame;
  private final boolean disksAreToBlame;
  private final boolean fewAreJammed;

  /**
   * Whether many hosts' answers do come, but late. A few of the leader's many connections then
   * stall for long, and each failover would fill its link further.
   */
  private final boolean mayTheLinkBeFull;

  private final List<NodeWatch> up = new ArrayList<>();

  /**
   * These medians matter only for a node that does badly by itself, so they are found on demand.
   */
  private final Map<Role, Long> usualSyncs = new EnumMap<>(Role.class);

  private @Nullable Long usualWait;

  private final Set<NodeWatch> farFromTheirDisks;

  Review(Health health, NodeIdentity leader) {
    this.health = health;
    now = health.now;
    weightOfLoad = Math.min(1, (now - health.reviewedAt) / LOAD_AVERAGED_OVER);
    health.reviewedAt = now;
    List<NodeWatch> complaining = new ArrayList<>();
    List<NodeWatch> far = new ArrayList<>();
    List<String> useless = new ArrayList<>();
    boolean anyCut = false;
    int storage = 0;
    int behind = 0;
    int waitingMore = 0;
    // One pass, since a large cluster's evidence does not fit a core's cache.
    for (NodeWatch node : health.nodes()) {
      Probe.Reply reply = node.reply;
      anyCut |=
          reply != null
              && !reply.complaints().isEmpty()
              && reply.complaints().stream().anyMatch(Probe.Complaint::cut);
      if (reply == null || !health.isUp(node)) {
        continue;
      }
      up.add(node);
      noteLoad(node);
      if (!reply.complaints().isEmpty()) {
        complaining.add(node);
      }
      if (node.identity.role() == Role.STORAGE) {
        storage++;
        behind += health.isBehind(node) ? 1 : 0;
        waitingMore += node.cores().waiting() > node.cores().running() ? 1 : 0;
        if (node.uselessSince != NEVER) {
          useless.add(node.identity.host());
        }
        if (reply.syncMillis() > 2 * SyncTimer.SLOW.toMillis()) {
          far.add(node);
        }
      }
    }
    disksAreToBlame = useless.size() * 3 > storage && useless.stream().distinct().count() > 1;
    fewAreJammed =
        3 * health.hosts().stream().filter(host -> host.isJammed).count() <= health.hosts().size();
    health.anyCut = anyCut;
    health.strained = behind * 2 > storage;
    health.tight = waitingMore * 2 > storage;
    blame = new Blame(health, complaining, leader);
    farFromTheirDisks = standingOut(far);

    health.commonPause = health.sharedBy(health.manyHosts(), this::lateness);
    mayTheLinkBeFull =
        health.seemsLinkFull()
            || (health.isSilent(health.commonPause)
                && health.isSilent(
                    health.sharedBy(health.manyHosts(), host -> host.lately.longest(now))));
  }

  /** Takes whether an operator has taken a node out of use. */
  void run(Predicate<String> draining) {
    for (HostWatch host : health.hosts()) {
      long allowed = 2 * expectedPause(host);
      // Where many links lose packets, one node's silence can be several times the common one.
      long forOne = Math.max(allowed, TIMES_THE_USUAL * health.commonPause);
      long limit =
          health.strained ? health.patience : Math.clamp(forOne, health.silence, health.patience);
      Finding ofHost =
          judge(host, host.nodes.size() > 1 ? Math.max(allowed, health.hostSilence) : limit);
      if ((host.isCrowded || answersLate(host)) && host.nodes.size() > 1) {
        // The JVM's own pauses stop the pulse too, and take longer on a share of a core.
        limit = Math.clamp(TIMES_THE_USUAL * health.silence, limit, health.patience);
      }
      // Nodes that fell silent together were last heard up to one probe apart.
      boolean anySilent = false;
      for (NodeWatch node : host.nodes) {
        anySilent |= !node.gone && node.isMissed() && now - node.silentFrom > limit;
      }
      for (NodeWatch node : host.nodes) {
        Finding own = judge(node, limit, anySilent);
        node.setEvidence(
            node.gone ? own : mayAwaitItsHandshake(node) ? Finding.UNHEARD : ofHost.orWorse(own),
            now);
        if (node.finding.verdict() != HealthState.HEALTHY && draining.test(node.identity.name())) {
          node.excuse();
        }
        node.conclude(node.evidence, now);
      }
    }
  }

  /** That shows a full core a second or two before the nodes' own figures do. */
  private boolean answersLate(HostWatch host) {
    return host.lately.longest(now) > health.inquiry;
  }

  /**
   * A leader that has just started may take longer to connect to all than it would wait for one.
   */
  private boolean mayAwaitItsHandshake(NodeWatch node) {
    long allowed = Math.min(2 * health.commonPause, LONGEST_EXCUSE);
    return allowed > health.patience
        && node.reply == null
        && !node.isDead()
        && now - node.dueAt < allowed;
  }

  private void noteLoad(NodeWatch node) {
    Probe.Cores cores = node.cores();
    node.load += (cores.occupied() - node.load) * weightOfLoad;
    if (cores.occupied() > SATURATED
        || (cores.areScarce() && cores.waiting() > 2 * cores.running())
        || (node.reply != null && node.reply.busy())) {
      health.wasBusy(node);
    }
    if (cores.areScarce() && cores.lagMillis() >= LAG_MILLIS) {
      health.hostOf(node).nodes.forEach(neighbour -> neighbour.busyAt = now);
    }
  }

  private long lateness(HostWatch host) {
    long longest = host.lately.longest(now);
    for (NodeWatch node : host.nodes) {
      if (!node.isDead() && !node.gone) {
        longest = Math.max(longest, now - Math.min(node.dueAt, host.unreportedFrom));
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
    if (isEnding(host, silence)) {
      return dead(host.name + " is silent, and its other processes are ending");
    }
    Finding served = blame.of(host).orWorse(judgeCores(host));
    return silence > 2 * health.inquiry
        ? served.orWorse(new Finding(HealthState.SUSPECT, host.name + " is silent"))
        : served;
  }

  /**
   * A killed process keeps its ports until its memory is freed, which can take half a second. So
   * when two processes are gone, the neighbours that fell silent with them count as killed too.
   */
  private boolean isEnding(HostWatch host, long silence) {
    return silence > Math.max(health.inquiry, 2 * expectedPause(host))
        && !health.strained
        && host.nodes.stream()
                .filter(node -> node.gone && host.silentFrom - node.silentFrom < health.inquiry)
                .count()
            > 1;
  }

  private long expectedPause(HostWatch host) {
    return Math.max(health.commonPause, host.habit.longest(now));
  }

  /** Requests are late for want of cores that its nodes do not use, and other hosts' are not. */
  private Finding judgeCores(HostWatch host) {
    boolean waitsMore =
        waitForEachRun(host) >= 100 && unexplainedWait(host) >= TIMES_THE_USUAL * usualWait();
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
    if (node.uselessSince != NEVER
        && (disksAreToBlame || (health.strained && health.isBehind(node)))) {
      node.uselessSince = now;
    }
    long useless = node.uselessSince == NEVER ? 0 : now - node.uselessSince;
    if (useless - health.excusedOf(useless, node) > limit) {
      return dead("it cannot reach its disks");
    }
    Finding finding = blame.of(node);
    if (node.host.isJammed && fewAreJammed) {
      // A move would wait for orders and a flush that cannot get through.
      HealthState verdict =
          node.identity.role() == Role.STORAGE ? HealthState.DEAD : HealthState.SLOW;
      finding = new Finding(verdict, node.host.name + " loses large packets");
    }
    // A sync is timed on the node's loop.
    node.hasSlowDisk =
        node.identity.role() != Role.STORAGE && !health.isBusy(node) && hasSlowDisk(node);
    if (node.hasSlowDisk) {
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
    boolean isExcused = (hasWork && node.reply != null) || mayTheLinkBeFull;
    return isExcused && !node.isDead() ? 4 * health.patience : health.patience;
  }

  private boolean isLate(NodeWatch node) {
    return !node.isDead() && !health.isUp(node);
  }

  private static boolean keepsRequestsWaiting(Probe.Cores cores) {
    return cores.areScarce()
        && (cores.occupied() > SATURATED || cores.lagMillis() >= TIMES_THE_USUAL * LAG_MILLIS);
  }

  /** If many hosts' rounds are slow, or cores are short, moving regions would not help. */
  private Set<NodeWatch> standingOut(List<NodeWatch> far) {
    if (far.isEmpty()) {
      return Set.of();
    }
    List<NodeWatch> disks = ofRole(up, Role.DISK);

    long hosts = far.stream().map(health::hostOf).distinct().count();
    boolean standOut =
        3 * hosts <= health.hosts().size()
            && !health.strained
            && !health.tight
            && disks.stream().filter(health::isBusy).count() * 3 <= disks.size();
    // Where all links lose packets, one node's rounds are over the limit by chance.
    // Nodes report none that are quicker than a slow sync, so the median may then be just below.
    long unreported = health.commonPause > health.inquiry ? SyncTimer.SLOW.toMillis() : 0;
    long limit = TIMES_THE_USUAL * Math.max(unreported, usualSync(Role.STORAGE));
    return far.stream()
        .filter(node -> standOut && syncMillis(node) > limit)
        .collect(Collectors.toSet());
  }

  private boolean hasSlowDisk(NodeWatch node) {

    Probe.Reply reply = node.reply;
    return (reply != null && reply.disk() != null && reply.disk().slow())
        || (syncMillis(node) > SyncTimer.SLOW.toMillis()
            && syncMillis(node) > TIMES_THE_USUAL * usualSyncFor(node));
  }

  private long usualSyncFor(NodeWatch node) {
    long ofCoordinators = usualSync(Role.COORDINATOR);
    return node.identity.role() == Role.DISK
        ? Math.max(ofCoordinators, usualSync(Role.DISK))
        : ofCoordinators;
  }

  private long usualSync(Role role) {
    return usualSyncs.computeIfAbsent(role, _ -> median(ofRole(up, role), Review::syncMillis));
  }

  private long usualWait() {
    if (usualWait == null) {
      usualWait = median(List.copyOf(health.hosts()), Review::unexplainedWait);
    }
    return usualWait;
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
