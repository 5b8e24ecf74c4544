package io.tallow.coordinator.procedures;

import io.tallow.disk.backup.ArchiveFolder;
import java.util.concurrent.CompletableFuture;

/** What procedures learn of archives from the leader's part in them. */
public interface ArchiveFacts {
  /** The moment of the latest round of the cluster's history that has its marker, or 0. */
  long publishedMillis();

  /** The stamp of its latest round whose files have all been found sound, or 0. */
  long checkedStamp();

  /** The longest keep among a folder's histories, or 0 if none has a round. */
  CompletableFuture<Long> keepMillisOf(ArchiveFolder folder);
}
