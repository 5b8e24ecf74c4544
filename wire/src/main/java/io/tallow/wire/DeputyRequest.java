package io.tallow.wire;

import io.tallow.model.Column;
import io.tallow.model.version.Since;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests that a disk node carries out in the leader's place. Each is safe to repeat. Any disk
 * node answers them, since two may be taken for the deputy while a change of deputy spreads.
 */
public sealed interface DeputyRequest<R> extends Request<R> {
  /**
   * Has a disk node probe a cell in the leader's place, and report.
   *
   * @param probe what to pass on, with the hold for storage nodes and for the report
   * @param roster the digest of the members, as they were at the probe's index
   * @param members null if the deputy should have them already
   * @param withheld the places of the members that only the leader probes
   * @param lateMillis from when an owed answer is urgent
   * @param lastReport the last that the leader has read. Unless it is the last sent, all is news.
   */
  @Since(6)
  record WatchCell(
      Probe probe,
      long roster,
      @Nullable List<Member> members,
      List<Integer> withheld,
      int lateMillis,
      long lastReport)
      implements DeputyRequest<CellReport> {}

  /** One life of a storage or disk node, with its live lease or 0. */
  record Member(Address address, long bootId, long lease, boolean isStorage) {
    public boolean isAnswering(Probe.Reply reply) {
      return reply.bootId() == bootId && (lease == 0 || reply.lease() == lease);
    }

    /** Two rosters with one digest could cost a node its lease, and nothing more (S8). */
    public static long digestOf(List<Member> members) {
      long digest = 1;
      for (Member member : members) {
        for (long part : new long[] {member.address.hashCode(), member.bootId, member.lease}) {
          digest = Long.rotateLeft((digest ^ part) * 0x9e3779b97f4a7c15L, 31);
        }
      }
      return digest;
    }
  }

  /**
   * Has orders completed and taken to their owner.
   *
   * @param outline its schemas have no columns
   */
  @Since(6)
  record Order(
      Address owner, StorageRequest.ApplyRegions outline, List<Columns> columns, long timeoutMillis)
      implements DeputyRequest<StorageRequest.Applied> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * A table's columns.
   *
   * @param key under which the deputy keeps this very list, or 0 if it need not
   * @param columns null if they were sent before
   */
  @Since(6)
  record Columns(long tableId, long key, @Nullable List<Column> columns) {
    /** How many the leader counts on a deputy to keep, and for how long after its last order. */
    public static final int MOST_KEPT = 100_000;

    public static final Duration KEPT_FOR = Duration.ofSeconds(20);
  }

  /**
   * Has a request put to the leader together with others.
   *
   * @param unhurried whether it may wait for company
   */
  @Since(6)
  record Forward(CoordinatorRequest<?> request, boolean unhurried)
      implements DeputyRequest<GatheredAnswers.Answer> {
    /** For how long a sound deputy and leader may keep an unhurried one. */
    public static final int HOLD_MILLIS = 400;
  }

  /**
   * A gateway's poll. The deputy refuses it if it lacks the changes that come next, and answers
   * with an empty delta if there have been none.
   */
  @Since(6)
  record FollowCatalog(FetchCatalog fetch) implements DeputyRequest<CatalogDelta> {
    /** Short, so that a gateway leaves a silent deputy before that host's failover is news. */
    public static final int HOLD_MILLIS = 150;
  }

  /**
   * Has tables' marks or versions taken to their owners, as {@link StorageRequest.ApplyTables}.
   *
   * @param index of the committed state that the orders come from
   * @param deliveries those that the receiver makes itself
   * @param branches those that it leaves to the deputies of other cells
   */
  @Since(6)
  record Spread(long index, List<Notice> notices, List<Delivery> deliveries, List<Branch> branches)
      implements DeputyRequest<Unconfirmed> {}

  /** Has these storage nodes asked for a {@link RegionRequest.ReportLoad}. */
  @Since(6)
  record Survey(List<Address> nodes) implements DeputyRequest<Surveyed> {}

  /** The answers that came in time. */
  @Since(6)
  record Surveyed(List<NodeLoad> loads) {}

  /** The answer of the node that has this place in the survey. */
  @Since(6)
  record NodeLoad(int node, RegionRequest.Load load) {}

  /**
   * What is new about one table.
   *
   * @param orders names no regions
   * @param orderedAt the lowest index that confirms them
   */
  @Since(6)
  record Notice(TableOrders orders, long orderedAt) {}

  /** One call to an owner. */
  @Since(6)
  record Delivery(Address owner, long lease, List<Share> shares) {}

  /** An owner's regions of the table that has this place among the notices, and their epochs. */
  @Since(6)
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares them.
  record Share(int notice, List<Long> regionIds, long[] epochs) {}

  @Since(6)
  record Branch(Address deputy, List<Delivery> deliveries) {}

  /** The owners that did not confirm all their regions in time. The leader calls them itself. */
  @Since(6)
  record Unconfirmed(List<Long> leases) {}
}
