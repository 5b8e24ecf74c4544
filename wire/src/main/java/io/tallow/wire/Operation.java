package io.tallow.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** Work on the cluster that an operator asks for, and that runs as one procedure. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Operation {
  /** Moves a region to a storage node, or to the one that the coordinator picks. */
  record MoveRegion(long regionId, @Nullable String node) implements Operation {}

  /** Cuts a region's key range in two. */
  record SplitRegion(long regionId) implements Operation {}

  /** Moves everything off a node, or off all nodes of a host, and keeps it empty. */
  record Drain(String nodeOrHost) implements Operation {}

  /** Lets a drained node, or a drained host's nodes, be used again. */
  record Undrain(String nodeOrHost) implements Operation {}

  /** Copies a database to a new or empty folder, which all coordinators and storage nodes share. */
  record Backup(String database, String folder) implements Operation {}

  /**
   * Makes a new database from such a folder. Without {@code ttl}, it fails if rows would expire.
   */
  record Restore(String database, String folder, @Nullable Ttl ttl) implements Operation {
    /** What becomes of the tables' TTLs. */
    public enum Ttl {
      /** They are lifted, so every row comes back. */
      NONE,
      /** They stay, and rows that have passed them since the backup are left out. */
      KEEP
    }
  }

  /** Forgets a node that is down for good, once nothing depends on it. */
  record RemoveNode(String node) implements Operation {}

  /**
   * Seals a revoked lease's log without waiting for enough disk nodes. It can lose writes (S12).
   */
  record ForceSeal(long lease) implements Operation {}
}
