package io.tallow.coordinator.health;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The evidence on all nodes and hosts, which each {@link Review} turns into verdicts. It sends
 * nothing, and its clock counts only the time in which the leader was listening: silence during the
 * leader's own pause says nothing about anyone else.
 */
final class Health {
  static final long NEVER = Long.MIN_VALUE / 2;
  static final long SECOND = 1_000_000_000;
  static final Duration REVIEW_PERIOD = Duration.ofMillis(50);

  /** How long a process may be silent, from when its answer was due. It may be collecting. */
  final long silence;

  /** The same for all of a host's nodes together. The other waits are multiples of it. */
  final long hostSilence;

  /** The silence after which observers are asked to try a node. */
  final long inquiry;

  /** The longest wait for any silence. */
  final long patience;

  final OwnLink ownLink = new OwnLink();
  final DueAnswers dueAnswers = new DueAnswers();
  final Map<Address, NodeWatch> byAddress = new HashMap<>();
  private final Map<String, NodeWatch> nodes = new HashMap<>();
  private final List<NodeWatch> inOrder = new ArrayList<>();
  private final Map<String, HostWatch> hosts = new LinkedHashMap<>();
  long now;
  long reviewedAt;
  long leaseLostAt = NEVER;

  /** With the leader's own pauses, for what nodes report of themselves. It may be starved too. */
  long uptime;

  /** How late many hosts are with their answers, or have just been. */
  long commonPause;

  /** Whether most storage nodes are behind with their work, so that none could help another. */
  boolean strained;

  /** Whether most storage nodes wait for a core longer than they run. */
  boolean tight;

  /** Whether any node last said that it reaches a peer only through another. */
  boolean anyCut;

  Health(Duration setting) {
    silence = setting.toNanos();
    hostSilence = silence * 5 / 7;
    inquiry = hostSilence * 3 / 10;
    patience = hostSilence * 10;
  }

  void advance(long elapsed) {
    long listened = Math.min(elapsed, 2 * REVIEW_PERIOD.toNanos());
    now += listened;
    uptime += elapsed;
    // The others may have been paused with the leader, and may wake a little later.
    if (elapsed > listened) {
      hosts().forEach(host -> host.lately.note(Math.min(elapsed - listened, patience / 2), now));
    }
  }

  /** Starts afresh with a node's new life or lease. Only its record stays. */
  NodeWatch expect(NodeIdentity identity, long dueAt) {
    HostWatch host = hosts.computeIfAbsent(identity.host(), HostWatch::new);
    NodeWatch node = nodes.get(identity.name());
    if (node == null) {
      node = new NodeWatch(identity, host);
      nodes.put(identity.name(), node);
      inOrder.add(node);
    }
    if (!node.identity.host().equals(identity.host())) {
      leaveHost(node);
      node.host = host;
    }
    byAddress.remove(node.identity.address(), node);
    byAddress.put(identity.address(), node);
    boolean restarted = node.identity.bootId() != identity.bootId();
    node.identity = identity;
    if (restarted) {
      node.isHeldBack = true;
      host.restartedAt = uptime;
      host.pressedAt = uptime;
    }
    if (!host.nodes.contains(node)) {
      host.nodes.add(node);
    }
    node.reply = null;
    node.isDelegated = false;
    node.isTakenBack = false;
    host.unreportedFrom = Long.MAX_VALUE;
    node.gone = false;
    node.hasDied = false;
    node.uselessSince = NEVER;
    node.evidence = Finding.HEALTHY;
    node.dueAt = dueAt;
    dueAnswers.note(node);
    node.dueAtUptime = uptime;
    node.vouchedUntil = uptime;
    node.silentFrom = dueAt;
    host.silentFrom = dueAt;
    node.load = 0;
    return node;
  }

  /** The host may have failed with the last leader, which was last heard this long ago. */
  void silentFor(String host, long nanos) {
    HostWatch watch = hosts.get(host);
    if (watch != null) {
      watch.silentFrom = now - nanos;
    }
  }

  void forget(String name) {
    NodeWatch node = nodes.remove(name);
    if (node != null) {
      byAddress.remove(node.identity.address(), node);
      inOrder.remove(node);
      leaveHost(node);
      node.dueAt = Long.MAX_VALUE / 2;
    }
  }

  /** The node has answered a probe, and will keep the next for {@code hold}. */
  void answered(String name, Probe.Reply reply, long hold) {
    note(name, node -> answered(node, reply, hold));
  }

  void answered(NodeWatch node, Probe.Reply reply, long hold) {
    if (!node.isDead()) {
      hostOf(node).lately.note(now - node.dueAt, now);
    }
    // A new leader inherits the observers' complaints, but not the busy spells that explain them.
    if (node.reply == null && reply.cores() != null && reply.cores().areScarce()) {
      hostOf(node).nodes.forEach(neighbour -> neighbour.busyAt = now);
    }
    showedLife(node, hold);
    node.reply = reply;
    node.isTakenBack = false;
    node.gone = false;
    // A storage node is back only with a new lease.
    node.hasDied &= node.identity.role() == Role.STORAGE;
    node.dueAt = now + hold;
    dueAnswers.note(node);
    node.vouchedUntil = Math.min(uptime, node.dueAtUptime) + hold;
    node.dueAtUptime = uptime + hold;
    if (reply.healthy() || node.identity.role() != Role.STORAGE) {
      node.uselessSince = NEVER;
    } else if (node.uselessSince == NEVER) {
      node.uselessSince = now;
    }
  }

  /** The node has been asked to answer at once. */
  void dueNow(NodeWatch node) {
    node.dueAt = now;
    dueAnswers.note(node);
    node.silentFrom = now;
    node.dueAtUptime = uptime;
    node.vouchedUntil = Math.min(node.vouchedUntil, uptime);
  }

  /**
   * A report, which speaks until this uptime, says that the node answers on time. It has nothing
   * due until it is taken back, which is always sooner than this.
   */
  void vouched(NodeWatch node, long until) {
    showedLife(node, patience);
    node.dueAt = now + patience;
    node.vouchedUntil = until;
  }

  /** A node that has just been taken back has owed its deputy an answer for so long. */
  void lateFor(NodeWatch node, long nanos) {
    node.dueAt = now - nanos;
    dueAnswers.note(node);
    node.silentFrom = node.dueAt;
    node.host.silentFrom = Math.min(node.host.silentFrom, node.dueAt);
    node.vouchedUntil = Math.min(node.vouchedUntil, uptime - nanos);
  }

  void wasBusy(NodeWatch node) {
    node.behindAt = now;
    node.busyAt = now;
  }

  /** An observer has reached the node, or its process has said that it runs. */
  void seen(String name) {
    note(name, node -> showedLife(node, 0));
  }

  /** An observer that was asked at this time has not reached the node. */
  void missed(String name, long askedAt) {
    note(name, node -> node.missedAt = Math.max(node.missedAt, askedAt));
  }

  void gone(String name) {
    note(name, node -> node.gone = true);
  }

  /** A lease can be lost between two reviews, and for reasons that they do not see. */
  void lostLease(String name, String reason) {
    note(name, node -> node.conclude(new Finding(HealthState.DEAD, reason), now));
    leaseLostAt = now;
  }

  @Nullable NodeWatch find(String name) {
    return nodes.get(name);
  }

  List<NodeWatch> nodes() {
    return inOrder;
  }

  Collection<HostWatch> hosts() {
    return hosts.values();
  }

  HostWatch hostOf(NodeWatch node) {
    return node.host;
  }

  boolean isUp(NodeWatch node) {
    return !node.gone && now - node.dueAt < Math.min(hostSilence, SECOND / 2);
  }

  /** True for all that fell silent together with a host, by the time that host is given up. */
  boolean isSilent(long nanos) {
    return nanos >= hostSilence / 2;
  }

  /** A node that was late for its deputy too, or has too much work, says nothing of the link. */
  void answeredLeader(NodeWatch node, long lateBy) {
    if (!node.isDead() && !node.isTakenBack && !isBusy(node)) {
      ownLink.answered(node.host, lateBy, now);
    }
  }

  boolean seemsLinkFull() {
    return ownLink.seemsFull(now);
  }

  boolean isBehind(NodeWatch node) {
    return now - node.behindAt < SECOND / 2;
  }

  /**
   * How much of a wait that has lasted so long is put down to the node's work: all until it was
   * last behind, up to a limit. Beyond that, its clients are better off with another node.
   */
  long excusedOf(long waited, NodeWatch node) {
    long sinceBehind = isUp(node) ? Math.max(0, now - node.behindAt - SECOND / 2) : 0;
    return Math.clamp(waited - sinceBehind, 0, 2 * patience);
  }

  /** It outlasts the observers' memory of late answers, and does not fade while none comes. */
  boolean isBusy(NodeWatch node) {
    return Math.min(now, node.dueAt) - node.busyAt < 8 * SECOND;
  }

  /** Whether one of its nodes has restarted so lately that it may still be compiling its code. */
  boolean isCold(HostWatch host) {
    return uptime - host.restartedAt < Review.LONGEST_WAIT;
  }

  /** Whether it is cold, and has not had cores to spare for two of its nodes' reports since. */
  boolean isStarting(HostWatch host) {
    return isCold(host) && uptime - host.pressedAt <= 2 * SECOND;
  }

  /** So many hosts that the cause is load or the network, and the rest could not do their work. */
  int manyHosts() {
    return 1 + Math.max(2, hosts.size() / 3);
  }

  /** The longest silence that so many hosts share. The most silent rack counts as one host. */
  long sharedBy(int count, ToLongFunction<HostWatch> silenceOf) {
    Map<String, LongSummaryStatistics> racks =
        hosts().stream()
            .filter(host -> host.rack() != null)
            .collect(groupingBy(HostWatch::rack, TreeMap::new, summarizingLong(silenceOf)));
    var worst = racks.entrySet().stream().max(comparingLong(rack -> rack.getValue().getSum()));
    LongStream others =
        hosts().stream()
            .filter(host -> worst.isEmpty() || !worst.get().getKey().equals(host.rack()))
            .mapToLong(silenceOf);
    long[] all =
        LongStream.concat(others, worst.stream().mapToLong(rack -> rack.getValue().getMax()))
            .sorted()
            .toArray();
    return count > all.length ? 0 : all[all.length - count];
  }

  /** The node's next sign of life is due after {@code hold}. */
  void showedLife(NodeWatch node, long hold) {
    HostWatch host = hostOf(node);
    long pause = now - node.silentFrom;
    // A longer one was an outage, and must not delay the verdict on the next.
    if (node.reply != null && pause < 2 * silence && pause > 2 * commonPause) {
      host.habit.note(pause, now);
    }
    node.silentFrom = Math.max(node.silentFrom, now + hold);
    // The host's next sign is due with that of whichever node is probed most often.
    long soonest = node.silentFrom;
    for (NodeWatch other : host.nodes) {
      soonest = other.silentFrom > now ? Math.min(soonest, other.silentFrom) : soonest;
    }
    host.silentFrom = soonest;
    host.unreportedFrom = Long.MAX_VALUE;
  }

  private void leaveHost(NodeWatch node) {
    HostWatch host = hostOf(node);
    host.nodes.remove(node);
    if (host.nodes.isEmpty()) {
      hosts.remove(host.name);
    }
  }

  private void note(String name, Consumer<NodeWatch> evidence) {
    NodeWatch node = nodes.get(name);
    if (node != null) {
      evidence.accept(node);
    }
  }
}
