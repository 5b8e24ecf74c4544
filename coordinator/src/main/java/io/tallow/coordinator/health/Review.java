package io.tallow.coordinator.health;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.node.SyncTimer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Turns the evidence of one moment into a verdict on every node and host. */
final class Review {
  private static final Finding GONE = dead("its process is gone");
  private static final Finding SILENT = dead("it is silent, to witnesses too");
  private static final Finding MUTE = dead("it does not answer the leader");
  private static final Finding TOO_SLOW = dead("it is too slow to hand its regions over");
  private static final Finding USELESS = dead("it cannot reach its disks");
  private static final Finding LATE = new Finding(Verdict.SUSPECT, "its answer is overdue");
  private static final Finding TROUBLED = new Finding(Verdict.SUSPECT, "it cannot write");
  private static final Finding SLOW_DISK = new Finding(Verdict.SLOW, "its disk is slow");

  private static final int TIMES_THE_USUAL = 4;

  private final Health health;
  private final Timings timings;
  private final long now;
  private final Blame blame;
  private final long commonStrain;
  private final boolean disksAreToBlame;
  private final Map<Role, Long> usualSyncMillis = new EnumMap<>(Role.class);

  Review(Health health, NodeIdentity leader, long now) {
    this.health = health;
    this.timings = health.timings;
    this.now = now;
    List<NodeWatch> witnesses = new ArrayList<>();
    Map<Role, List<Long>> syncs = new EnumMap<>(Role.class);
    List<String> useless = new ArrayList<>();
    int storage = 0;
    for (NodeWatch node : health.nodes()) {
      Probe.Reply reply = node.reply;
      if (reply == null || !health.isUp(node, now)) {
        continue;
      }
      if (!reply.complaints().isEmpty()) {
        witnesses.add(node);
      }
      if (node.identity.role() == Role.COORDINATOR || reply.disk() != null) {
        syncs.computeIfAbsent(node.identity.role(), _ -> new ArrayList<>()).add(reply.syncMillis());
      }
      if (node.uselessSince != NodeWatch.NEVER) {
        useless.add(node.identity.host());
      }
      storage += node.identity.role() == Role.STORAGE ? 1 : 0;
    }
    blame = new Blame(health.byAddress, witnesses, leader, health.hosts().size(), now);
    disksAreToBlame = useless.size() * 3 > storage && useless.stream().distinct().count() > 1;
    syncs.forEach((role, all) ->
        usualSyncMillis.put(role, all.stream().sorted().toList().get((all.size() - 1) / 2)));
    commonStrain = commonStrain();
  }

  /**
   * Advances every standing.
   *
   * @param draining whether an operator has taken a node out of use
   * @param untried whether a node has no region, and could be given one
   */
  void run(Predicate<String> draining, Predicate<String> untried) {
    for (HostWatch host : health.hosts()) {
      long strain = Math.max(commonStrain, host.strain(now));
      Finding ofHost = judge(host, strain);
      long limit = limit(timings.silence(), strain);
      // Nodes that fell silent together were last heard up to one probe apart.
      if (host.nodes.stream().anyMatch(node -> !node.gone && isSilent(node, limit))) {
        judgeNodes(host, ofHost, limit, limit * 2 / 3);
      } else {
        judgeNodes(host, ofHost, limit, Long.MAX_VALUE);
      }
      boolean hostUntried = false;
      for (NodeWatch node : host.nodes) {
        boolean waits = node.standing.verdict() != Verdict.HEALTHY || isOnProbation(host);
        boolean nodeUntried = waits && untried.test(node.identity.name());
        node.standing.advance(node.evidence, nodeUntried, now);
        hostUntried |= nodeUntried && node.evidence.verdict() == Verdict.HEALTHY;
        if (waits && draining.test(node.identity.name())) {
          node.standing.excuse();
          host.standing.excuse();
        }
      }
      host.standing.advance(ofHost, hostUntried, now);
    }
  }

  private static boolean isOnProbation(HostWatch host) {
    return host.standing.verdict() == Verdict.PROBATION;
  }

  /**
   * The silence that a third of the hosts have lately shown. When many are late at once, the cause
   * is load or lies near the leader, and failovers would only add to it.
   */
  private long commonStrain() {
    long[] strains = new long[health.hosts().size()];
    int count = 0;
    for (HostWatch host : health.hosts()) {
      long strain = host.strain(now);
      for (NodeWatch node : host.nodes) {
        if (node.evidence.verdict() != Verdict.DEAD && !node.gone) {
          strain = Math.max(strain, now - node.silentFrom);
        }
      }
      strains[count++] = strain;
    }
    Arrays.sort(strains);
    int rank = count - 1 - Math.max(2, count / 3);
    return rank < 0 ? 0 : strains[rank];
  }

  private long limit(long usual, long strain) {
    return Math.clamp(2 * strain, usual, timings.patience());
  }

  private boolean isSilent(NodeWatch node, long limit) {
    return node.isMissed() && now - node.silentFrom > limit;
  }

  private Finding judge(HostWatch host, long strain) {
    int running = 0;
    boolean missed = false;
    for (NodeWatch node : host.nodes) {
      running += node.gone ? 0 : 1;
      missed |= !node.gone && node.isMissed() && node.missedAt >= host.silentFrom;
    }
    if (running == 0) {
      return dead("every process on " + host.name + " is gone");
    }
    long silence = now - host.silentFrom;
    long usual = running > 1 ? timings.hostSilence() : timings.silence();
    boolean stillDead = host.standing.verdict() == Verdict.DEAD && silence > usual;
    if (stillDead || (missed && silence > limit(usual, strain))) {
      return dead(host.name + " is silent, to witnesses too");
    }
    Finding blamed = blame.of(host);
    return silence > timings.witnessWait()
        ? blamed.orWorse(new Finding(Verdict.SUSPECT, host.name + " is silent"))
        : blamed;
  }

  private void judgeNodes(HostWatch host, Finding ofHost, long limit, long besideAnother) {
    for (NodeWatch node : host.nodes) {
      long silence = now - node.silentFrom;
      boolean stillDead = node.evidence.verdict() == Verdict.DEAD && silence > timings.silence();
      if (node.gone) {
        node.evidence = GONE;
      } else if (ofHost.verdict() == Verdict.DEAD) {
        node.evidence = ofHost;
      } else if (stillDead || isSilent(node, limit) || silence > besideAnother) {
        node.evidence = SILENT;
      } else {
        node.evidence = now - node.dueAt > timings.patience() ? MUTE : judgeService(node, limit);
      }
    }
  }

  /** The verdict on a node that is there. */
  private Finding judgeService(NodeWatch node, long limit) {
    if (node.uselessSince != NodeWatch.NEVER) {
      if (disksAreToBlame) {
        node.uselessSince = now;
      } else if (now - node.uselessSince > limit) {
        return USELESS;
      }
    }
    if (isTooSlow(node)) {
      return TOO_SLOW;
    }
    Finding finding = blame.of(node);
    Probe.Reply reply = node.reply;
    // A sync is timed on the node's loop.
    if (reply != null && now >= node.busyUntil && hasSlowDisk(node.identity.role(), reply)) {
      finding = finding.orWorse(SLOW_DISK);
    }
    if (reply != null && !reply.healthy()) {
      finding = finding.orWorse(TROUBLED);
    }
    return health.isUp(node, now) ? finding : finding.orWorse(LATE);
  }

  /** A node that is only busy is never held to be slow, and keeps the leader's whole patience. */
  private boolean isTooSlow(NodeWatch node) {
    return node.identity.role() == Role.STORAGE
        && now - node.dueAt > timings.slowAnswer()
        && now >= node.busyUntil
        && (node.evidence.equals(TOO_SLOW) || health.findingOf(node).verdict() == Verdict.SLOW);
  }

  private boolean hasSlowDisk(Role role, Probe.Reply reply) {
    long usual =
        Math.max(
            usualSyncMillis.getOrDefault(role, 0L),
            usualSyncMillis.getOrDefault(Role.COORDINATOR, 0L));
    return (reply.disk() != null && reply.disk().slow())
        || reply.syncMillis() > Math.max(SyncTimer.SLOW.toMillis(), TIMES_THE_USUAL * usual);
  }

  private static Finding dead(String reason) {
    return new Finding(Verdict.DEAD, reason);
  }
}
