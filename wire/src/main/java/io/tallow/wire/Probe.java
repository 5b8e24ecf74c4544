package io.tallow.wire;

import io.tallow.model.ClusterTime;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's heartbeat. The node answers after {@code holdMillis}, and the leader then asks
 * again, so that a dying process breaks a call at once.
 *
 * @param lease a storage node's live lease, or 0 if it has none
 * @param index the Raft index that {@code lease} reflects
 * @param wallNanos the time by which rows may expire, or {@link #UNKNOWN_TIME}
 * @param version the committed cluster version
 * @param retention null from a leader before 0.5.1, and for a node that has no use for it
 * @param deputy the disk node that talks to the leader for this one, or null if none does
 */
public record Probe(
    Address leader,
    int holdMillis,
    long lease,
    long index,
    long wallNanos,
    Advice advice,
    @Since(value = 3, hint = true) int version,
    @Since(value = 5, hint = true) @Nullable Retention retention,
    @Since(value = 6, hint = true) @Nullable Address deputy)
    implements Request<Probe.Reply> {
  /** The time while no other node has confirmed a clock. Nothing has expired by then. */
  public static final long UNKNOWN_TIME = 0;

  public Probe(Address leader, int holdMillis, long lease, long index, long wallNanos) {
    this(leader, holdMillis, lease, index, wallNanos, Advice.NONE);
  }

  public Probe(
      Address leader, int holdMillis, long lease, long index, long wallNanos, Advice advice) {
    this(leader, holdMillis, lease, index, wallNanos, advice, 0, null, null);
  }

  /**
   * Returns this probe as a deputy sends it to a member, so long after it came. The time runs on by
   * the deputy's monotonic clock, as it would by the member's.
   */
  public Probe passedOn(DeputyRequest.Member member, int hold, long ageNanos) {
    Retention kept = member.isStorage() ? retention : null;
    ClusterTime time = kept == null ? null : kept.time();
    long nanos = wallNanos;
    if (kept != null && time != null) {
      time = time.after(ageNanos);
      kept =
          new Retention(
              kept.deletableNanos(), kept.isOnOneHost(), kept.holds(), time, kept.isTimeLost());
      nanos = wallNanos == UNKNOWN_TIME ? UNKNOWN_TIME : time.nanos();
    }
    return new Probe(leader, hold, member.lease(), index, nanos, advice, version, kept, deputy);
  }

  /**
   * What else decides when rows are deleted.
   *
   * @param deletableNanos outside the held databases, no backup needs the rows that had expired by
   *     this time
   * @param isOnOneHost whether no second host's clock stands behind {@code wallNanos}
   * @param time all that the leader knows of {@code wallNanos}, or null from a leader of 0.5.1.
   *     While that is unknown, this may give a time that has surely come.
   * @param isTimeLost a loss has been accepted, and the time starts from what flushes recorded
   */
  public record Retention(
      long deletableNanos,
      boolean isOnOneHost,
      List<Hold> holds,
      @Since(value = 6, hint = true) @Nullable ClusterTime time,
      @Since(value = 7, hint = true) boolean isTimeLost) {}

  /** A backup of this database needs the rows that were live at this time. */
  public record Hold(long databaseId, long sinceNanos) {}

  /**
   * What the leader's view of health means for the node.
   *
   * @param standAside a gateway or a disk node should send its clients to others, which do better
   * @param watch the nodes that it should keep measuring, whether or not it has work for them
   * @param relays more nodes to try, for a peer that none of those it knows can reach
   * @param sharesHost a gateway is on the leader's host, so a probe shows no path to any other
   * @param crowded a gateway is much busier than the others, and should let some clients go
   * @param gateways whom a gateway can pass a cancel to, even once the coordinators are away
   */
  public record Advice(
      boolean standAside,
      List<Address> watch,
      List<Address> relays,
      @Since(value = 3, hint = true) boolean sharesHost,
      @Since(value = 3, hint = true) boolean crowded,
      @Since(value = 4, hint = true) @Nullable Gateways gateways) {
    public static final Advice NONE = new Advice(false, List.of(), List.of());

    public Advice(boolean standAside, List<Address> watch, List<Address> relays) {
      this(standAside, watch, relays, false, false);
    }

    public Advice(
        boolean standAside,
        List<Address> watch,
        List<Address> relays,
        boolean sharesHost,
        boolean crowded) {
      this(standAside, watch, relays, sharesHost, crowded, null);
    }
  }

  /** One page of the cluster's gateways, counted from 0. Probes bring each page in turn. */
  public record Gateways(int page, int pages, List<Address> addresses) {}

  /** A peer that the observer reaches only through another node, or else finds slower than most. */
  public record Complaint(Address peer, boolean cut) {}

  /**
   * How a node fared for cores over about a second, in percent of that time.
   *
   * @param running its loop ran
   * @param waiting its loop was ready, and had no core
   * @param used its process used all the cores that it may use
   * @param lagMillis how late its loop came to its timers, on average, as it did to any request
   */
  public record Cores(int running, int waiting, int used, int lagMillis) {
    public static final Cores UNKNOWN = new Cores(0, 0, 0, 0);

    /** Whether its loop waited for a core so much that the host is short of them. */
    public boolean areScarce() {
      return waiting > 20;
    }

    /** The share of the time in which its loop had work to do. */
    public int occupied() {
      return running + waiting;
    }
  }

  /**
   * A node's state.
   *
   * @param lease the lease that a storage node believes it holds, or 0
   * @param healthy false when a storage node cannot reach its disks, or a disk node cannot write
   * @param disk what only a disk node reports
   * @param syncMillis how long a sync usually takes on a coordinator, or on a disk node that has
   *     cause to time it. A storage node gives the round trip to its log's disks.
   * @param busy whether its loop has been behind with its own work since the last reply
   * @param wallNanos the node's wall clock, which {@code Presence} fills in
   * @param cores the same
   * @param node who answers, unless that is a storage node, which proves it by its lease
   * @param silentPeers some that have just missed a ping or left a call unanswered, or null
   * @param expiryNanos the time by which it hides rows, or {@link #UNKNOWN_TIME}. It is null from a
   *     node before 0.5.1.
   */
  public record Reply(
      long bootId,
      long lease,
      boolean healthy,
      List<Complaint> complaints,
      @Nullable DiskHealth disk,
      long syncMillis,
      boolean busy,
      long wallNanos,
      @Since(value = 3, hint = true) @Nullable Cores cores,
      @Since(value = 4, hint = true) @Nullable NodeIdentity node,
      @Since(value = 5, hint = true) @Nullable List<Address> silentPeers,
      @Since(value = 5, hint = true) @Nullable Long expiryNanos) {
    public Reply(
        long bootId,
        long lease,
        boolean healthy,
        List<Complaint> complaints,
        @Nullable DiskHealth disk) {
      this(
          bootId,
          lease,
          healthy,
          complaints,
          disk,
          0,
          false,
          UNKNOWN_TIME,
          null,
          null,
          null,
          UNKNOWN_TIME);
    }

    public Reply(long bootId, long lease, boolean healthy, List<Complaint> complaints) {
      this(bootId, lease, healthy, complaints, null);
    }

    public Reply withSyncMillis(long millis) {
      return new Reply(
          bootId,
          lease,
          healthy,
          complaints,
          disk,
          millis,
          busy,
          wallNanos,
          cores,
          node,
          silentPeers,
          expiryNanos);
    }

    public Reply with(List<Complaint> found, boolean wasBusy) {
      return new Reply(
          bootId,
          lease,
          healthy,
          found,
          disk,
          syncMillis,
          wasBusy,
          wallNanos,
          cores,
          node,
          silentPeers,
          expiryNanos);
    }

    public Reply withSilentPeers(List<Address> peers) {
      return new Reply(
          bootId,
          lease,
          healthy,
          complaints,
          disk,
          syncMillis,
          busy,
          wallNanos,
          cores,
          node,
          peers,
          expiryNanos);
    }

    public Reply hidingBy(long nanos) {
      return new Reply(
          bootId,
          lease,
          healthy,
          complaints,
          disk,
          syncMillis,
          busy,
          wallNanos,
          cores,
          node,
          silentPeers,
          nanos);
    }

    public Reply at(long nowNanos, Cores lately) {
      return new Reply(
          bootId,
          lease,
          healthy,
          complaints,
          disk,
          syncMillis,
          busy,
          nowNanos,
          lately,
          node,
          silentPeers,
          expiryNanos);
    }

    public Reply from(@Nullable NodeIdentity self) {
      return new Reply(
          bootId,
          lease,
          healthy,
          complaints,
          disk,
          syncMillis,
          busy,
          wallNanos,
          cores,
          self,
          silentPeers,
          expiryNanos);
    }
  }
}
