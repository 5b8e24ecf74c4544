package io.tallow.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.version.Since;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Work on the cluster that an operator asks for, and that runs as one procedure. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Operation {
  /**
   * The text to which a client's idempotency key is bound. A repeat may go through a gateway of
   * another release, so the text leaves out what 0.6.0 lacks, unless a client has asked for it.
   */
  default String keyText() {
    return toString()
        .replaceAll(", (needsHandOver|inheritsKeep)=\\w+|, (force|(old|new)SiteStopped)=false", "");
  }

  /** Moves a region to a storage node, or to the one that the coordinator picks. */
  record MoveRegion(long regionId, @Nullable String node) implements Operation {}

  /** Cuts a region's key range in two. */
  record SplitRegion(long regionId) implements Operation {}

  /** Moves everything off a node, or off all nodes of a host, and keeps it empty. */
  record Drain(String nodeOrHost) implements Operation {}

  /** Lets a drained node, or a drained host's nodes, be used again. */
  record Undrain(String nodeOrHost) implements Operation {}

  /**
   * Copies a database, or for null all of them and the tokens, to a folder that all coordinators
   * and storage nodes share.
   *
   * @param incremental whether the folder may hold earlier backups, whose objects are then not
   *     copied again
   * @param keep how many backups the folder is left with, or 0 for all
   */
  record Backup(@Nullable String database, String folder, boolean incremental, int keep)
      implements Operation {
    public Backup(String database, String folder) {
      this(database, folder, false, 0);
    }
  }

  /**
   * Makes all databases and tokens of a backup. The names are those in it, so that they can be
   * locked.
   *
   * @param needsHandOver as in the wish that gave the point
   * @param oldSiteStopped likewise
   */
  record RestoreAll(
      List<String> databases,
      String folder,
      int number,
      Restore.@Nullable Ttl ttl,
      @Since(6) Archived.@Nullable Point point,
      @Since(6) boolean attach,
      @Since(value = 7, hint = true) boolean needsHandOver,
      @Since(value = 7, hint = true) boolean oldSiteStopped)
      implements Operation {
    public static RestoreAll of(
        Archived.Found found,
        Archived.Wish wish,
        String folder,
        Restore.@Nullable Ttl ttl,
        boolean attach) {
      return new RestoreAll(
          found.databases(),
          folder,
          0,
          ttl,
          found.point(),
          attach,
          wish.needsHandOver(),
          wish.oldSiteStopped());
    }

    public RestoreAll(
        List<String> databases,
        String folder,
        int number,
        Restore.@Nullable Ttl ttl,
        Archived.@Nullable Point point,
        boolean attach) {
      this(databases, folder, number, ttl, point, attach, false, false);
    }

    public RestoreAll(
        List<String> databases, String folder, int number, Restore.@Nullable Ttl ttl) {
      this(databases, folder, number, ttl, null, false);
    }
  }

  /**
   * Makes a new database from such a folder. Without {@code ttl}, it fails if rows would expire.
   *
   * @param number which of the folder's backups, or 0 for the latest
   * @param source the database's name in a backup of the whole cluster, if it differs
   * @param wish which checkpoint of an archive, or null for the latest
   * @param attach whether it serves from the archive, before it has copied
   */
  record Restore(
      String database,
      String folder,
      @Nullable Ttl ttl,
      int number,
      @Nullable String source,
      @Since(6) Archived.@Nullable Wish wish,
      @Since(6) boolean attach)
      implements Operation {
    public Restore(
        String database, String folder, @Nullable Ttl ttl, int number, @Nullable String source) {
      this(database, folder, ttl, number, source, null, false);
    }

    public Restore(String database, String folder, @Nullable Ttl ttl) {
      this(database, folder, ttl, 0, null);
    }

    /** What becomes of the tables' TTLs. */
    public enum Ttl {
      /** They are lifted, so every row comes back. */
      NONE,
      /** They stay, and rows that have passed them since the backup are left out. */
      KEEP
    }
  }

  /**
   * Begins to archive the whole cluster, or changes for how long checkpoints are kept.
   *
   * @param inheritsKeep whether {@code keepMillis} applies only to a folder that has no keep yet
   */
  @Since(6)
  record StartArchive(
      String folder, long keepMillis, @Since(value = 7, hint = true) boolean inheritsKeep)
      implements Operation {
    private static final Duration USUAL_KEEP = Duration.ofDays(14);

    public StartArchive(String folder) {
      this(folder, USUAL_KEEP.toMillis(), true);
    }

    public StartArchive(String folder, long keepMillis) {
      this(folder, keepMillis, false);
    }
  }

  @Since(6)
  record StopArchive() implements Operation {}

  /** Stops all writes and statements, and ends once the archive has every earlier one. */
  @Since(6)
  record HandOver() implements Operation {}

  /**
   * Takes writes again. It names its hand-over, so that it cannot arrive late and undo another.
   *
   * @param force whether it overrules another site's takeover
   * @param newSiteStopped the operator states that no other site serves from this hand-over, or
   *     will, so that it can do without the folder
   */
  @Since(6)
  record CancelHandOver(
      long number,
      @Since(value = 7, hint = true) boolean force,
      @Since(value = 7, hint = true) boolean newSiteStopped)
      implements Operation {
    public CancelHandOver(long number) {
      this(number, false);
    }

    public CancelHandOver(long number, boolean force) {
      this(number, force, false);
    }

    /** The client gave no number. A gateway looks it up at each try, and may find a later one. */
    @Override
    public String keyText() {
      return number == 0
          ? Operation.super.keyText()
          : new CancelHandOver(0, force, newSiteStopped).keyText();
    }
  }

  /** Removes a history's claim, so that the cluster which archives to that folder may prune it. */
  @Since(6)
  record ForgetHistory(String folder, String history) implements Operation {}

  /** Forgets a node that is down for good, once nothing depends on it. */
  record RemoveNode(String node) implements Operation {}

  /**
   * Seals a revoked lease's log without waiting for enough disk nodes. It can lose writes (S12).
   */
  record ForceSeal(long lease) implements Operation {}
}
