package io.tallow.wire;

import io.tallow.model.ObjectName;
import io.tallow.model.version.Since;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to a disk node. Each is safe to repeat. Ranges of entries exclude their end. */
public sealed interface DiskRequest<R> extends Request<R> {
  @Override
  default boolean bulk() {
    return !(this instanceof AppendEntries
        || this instanceof ConfirmOpen
        || this instanceof ConfirmLogs
        || this instanceof MeasurePressure
        || this instanceof FenceLog
        || this instanceof Pin
        || this instanceof WitnessPact);
  }

  @Override
  default boolean cancellable() {
    return this instanceof ReadRecords
        || this instanceof ReadRecordsTogether
        || this instanceof ReadEntries
        || this instanceof GetObject;
  }

  /**
   * A request whose answer is counted as one disk's. Another disk node may have come to that one's
   * address, so it names the node that it is for. Those of 0.3.0 name none.
   */
  interface Addressed {
    @Nullable String to();
  }

  /**
   * Adds a writer's entries to its log, and answers once they are synced (S10).
   *
   * @param bootId the replica's boot id when the segment was made (S12)
   * @param runStart the entry from which this replica gets every one; it refuses a gap after that
   * @param entries none asks only whether the disk would take some
   * @param onlyCopy no other replica could show that these entries were lost
   * @param overdue reads wait for these entries, so a full disk takes them from its reserve
   * @param acknowledgedEnd a quorum has synced all entries before this one
   */
  record AppendEntries(
      long lease,
      long bootId,
      long runStart,
      long firstEntry,
      List<byte[]> entries,
      @Since(value = 4, hint = true) boolean onlyCopy,
      @Since(value = 5, hint = true) boolean overdue,
      @Since(value = 7, hint = true) long acknowledgedEnd)
      implements DiskRequest<AppendStatus> {}

  /** Asks whether the replica would still take the writer's appends (S13). */
  record ConfirmOpen(long lease, long bootId) implements DiskRequest<AppendStatus> {

    /** The answers then arrive while the scan runs, and the loop need not sleep for them. */
    @Override
    public boolean urgent() {
      return true;
    }
  }

  /** Asks the same of several leases, for a gateway that has their answers to one scan. */
  @Since(5)
  record ConfirmLogs(long[] leases, long bootId) implements DiskRequest<OpenLeases> {}

  /** Those of the leases whose appends the replica would still take. */
  record OpenLeases(long[] leases) {}

  /** A replica's answer to a writer. */
  enum AppendStatus {
    ACCEPTED,
    /** Accepted, but the node is being drained or is in doubt, so the writer should roll. */
    ACCEPTED_LEAVING,
    /** An earlier append has not arrived. */
    GAP,
    /** Final for this boot id. */
    RESTARTED,
    /** Final for this lease. */
    FENCED,
    /** Accepted, but the log keeps old files, so the writer should {@link MeasurePressure}. */
    @Since(5)
    ACCEPTED_PRESSING
  }

  /** Asks which of a log's entries keep the node's journal long. */
  @Since(5)
  record MeasurePressure(long lease) implements DiskRequest<LogPressure> {}

  /** Stops a lease's appends until this node restarts, and measures its log from an entry (S12). */
  record FenceLog(long lease, long firstEntry) implements DiskRequest<Tail> {}

  /**
   * What a replica has synced.
   *
   * @param intactEnd it has every entry from the one asked about up to here
   * @param endEntry it has none from here on. This exceeds {@code intactEnd} only after damage.
   * @param earlierBoots the boot ids under which its folder has lately run
   * @param acknowledgedEnd the writer's last word on that in this boot, or 0
   */
  record Tail(
      long bootId,
      long intactEnd,
      long endEntry,
      @Since(value = 5, hint = true) @Nullable List<Long> earlierBoots,
      @Since(value = 7, hint = true) long acknowledgedEnd) {
    public Tail(long bootId, long intactEnd, long endEntry) {
      this(bootId, intactEnd, endEntry, null, 0);
    }

    /** Whether the folder is the one that a boot wrote to, though perhaps an older copy of it. */
    public boolean hasFolderOf(long boot) {
      return boot == bootId || (earlierBoots != null && earlierBoots.contains(boot));
    }
  }

  /**
   * Reads the payloads that one region logged under one epoch, up to the entry that passes so many
   * bytes.
   */
  record ReadRecords(
      long lease, long regionId, long epoch, long firstEntry, long endEntry, int bytes)
      implements DiskRequest<Page> {}

  /** Several regions' reads in one call, since small regions fail over by the thousand. */
  @Since(5)
  record ReadRecordsTogether(List<ReadRecords> reads) implements DiskRequest<Pages> {}

  /** The pages of the first reads, at least one. The caller asks again for the others. */
  @Since(5)
  record Pages(List<Page> pages) {}

  /** Reads whole entries, for another replica. */
  record ReadEntries(long lease, long firstEntry, long endEntry) implements DiskRequest<Page> {}

  /**
   * Everything from the first entry asked for up to {@code endEntry}, which is beyond that one.
   *
   * @param entries the entry of each item
   */
  record Page(List<byte[]> items, long[] entries, long endEntry) {}

  /**
   * Makes the node fetch the entries that it lacks, and answers once it has synced them all.
   *
   * @param urgent true when a failover waits, which no throttle may delay
   * @param neededFrom unless it is 0, a full disk may leave out the entries before this one (S12)
   */
  record CopyLog(
      long lease,
      long firstEntry,
      long endEntry,
      List<Address> sources,
      boolean urgent,
      @Since(value = 4, hint = true) @Nullable String to,
      @Since(value = 7, hint = true) long neededFrom)
      implements DiskRequest<Done>, Addressed {
    public CopyLog(
        long lease, long firstEntry, long endEntry, List<Address> sources, boolean urgent) {
      this(lease, firstEntry, endEntry, sources, urgent, null, 0);
    }

    public CopyLog forDisk(NodeIdentity disk) {
      return new CopyLog(lease, firstEntry, endEntry, sources, urgent, disk.name(), neededFrom);
    }
  }

  /**
   * Stores an object, and answers once it is synced.
   *
   * @param freesRoom it is a manifest that only drops other objects
   */
  record PutObject(
      long regionId,
      ObjectName name,
      byte[] bytes,
      @Since(value = 4, hint = true) @Nullable String to,
      @Since(value = 5, hint = true) boolean freesRoom)
      implements DiskRequest<Done>, Addressed {
    public PutObject(long regionId, ObjectName name, byte[] bytes, @Nullable String to) {
      this(regionId, name, bytes, to, false);
    }
  }

  /** Reads verified bytes. A length of -1 reads to the end. */
  record GetObject(long regionId, ObjectName name, int offset, int length)
      implements DiskRequest<byte[]> {}

  record RetainObjects(long regionId, Retention retention) implements DiskRequest<Done> {}

  /** Names below {@code bound} and not in {@code live} are garbage, for good (S14). */
  record Retention(List<ObjectName> live, ObjectName bound) {}

  /** Makes the node fetch those objects that it lacks, and answers once it has synced them all. */
  record CopyObjects(
      long regionId,
      List<ObjectName> names,
      List<Address> sources,
      @Since(value = 4, hint = true) @Nullable String to)
      implements DiskRequest<Done>, Addressed {}

  /** Gives a child region the parent's objects, fetching first any that the node lacks. */
  record LinkObjects(
      long parentId,
      long childId,
      List<ObjectName> names,
      List<Address> sources,
      @Since(value = 4, hint = true) @Nullable String to)
      implements DiskRequest<Done>, Addressed {}

  /** Lists those of the regions' folders that differ from the asker's. */
  record CompareFolders(
      List<FolderDigest> digests, @Since(value = 4, hint = true) @Nullable String to)
      implements DiskRequest<Listings>, Addressed {}

  record FolderDigest(long regionId, long digest) {}

  /** {@code voidPacts} is null if the node knows of none. */
  record Listings(
      List<Listing> listings,
      @Since(value = 4, hint = true) @Nullable List<Long> voidPacts,
      @Since(value = 5, hint = true) boolean vouched) {}

  record Listing(long regionId, List<ObjectName> names, @Nullable Retention retention) {}

  /** Makes the node fetch from the regions' other disks all that it lacks (S14). */
  record RestoreRegions(
      List<DiskDuties.RegionDuty> regions, @Since(value = 4, hint = true) @Nullable String to)
      implements DiskRequest<Done>, Addressed {}

  /**
   * Asks for all that the node holds, for a coordinator that has lost its record of that.
   *
   * @param withoutObjects its folders are listed as if they were empty
   */
  @Since(4)
  record TakeStock(@Nullable String to, @Since(value = 7, hint = true) boolean withoutObjects)
      implements DiskRequest<Stock>, Addressed {
    public TakeStock(@Nullable String to) {
      this(to, false);
    }
  }

  /**
   * What a disk node holds.
   *
   * @param isFenced it has served no log since it started, and will serve none until it has duties
   */
  record Stock(
      @Since(value = 6, hint = true) boolean isFenced,
      List<HeldLog> logs,
      List<Listing> folders,
      @Since(value = 5, hint = true) @Nullable List<Withdrawal> withdrawals,
      @Since(value = 7, hint = true) @Nullable Roster roster) {}

  /**
   * The regions, in rising order, that were placed on a disk node once the catalog had reached an
   * index.
   */
  @Since(value = 7, hint = true)
  record Roster(long index, List<Long> regionIds) {}

  /** Makes the node remember, for its {@link Stock}, that a coordinator withdrew entries. */
  @Since(5)
  record NoteWithdrawal(Withdrawal withdrawal, @Nullable String to)
      implements DiskRequest<Done>, Addressed {}

  @Since(5)
  record Withdrawal(long lease, long firstEntry, long endEntry) {}

  /**
   * {@code endEntry} is one past the last entry that the node knows of, even if that is trimmed.
   */
  record HeldLog(long lease, List<HeldEntries> runs, long endEntry) {}

  record HeldEntries(long firstEntry, long endEntry) {}

  /** Asks whether a pact between coordinators is void, or durably makes it so (S15). */
  @Since(3)
  record WitnessPact(long id, boolean voids, @Since(value = 4, hint = true) @Nullable String to)
      implements DiskRequest<PactRecord>, Addressed {}

  record PactRecord(boolean isVoid) {}

  /**
   * Asks the node to put off the deletions that it is told of at a stamp or later, since
   * checkpoints from that one on are yet to be copied. It replaces the holder's earlier pin.
   */
  @Since(6)
  record Pin(Holder holder, long logsFrom, long objectsFrom) implements DiskRequest<Done> {
    public static final long NOTHING = Long.MAX_VALUE;
    public static final Duration LASTS = Duration.ofSeconds(30);

    @Since(6)
    public enum Holder {
      BACKUPS,
      ARCHIVE
    }
  }
}
