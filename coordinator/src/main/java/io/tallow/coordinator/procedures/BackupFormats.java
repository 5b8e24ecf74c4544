package io.tallow.coordinator.procedures;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.version.ManifestVersions;
import io.tallow.model.version.Tagged;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses the tables of a backup that need a later cluster version. A restore takes schemas and
 * objects as they are, and the cluster must still be able to go back a release.
 */
record BackupFormats(BackupIndex index, int clusterVersion) {
  /** Checks the tables with numbers from {@code first} up to {@code end}. */
  CompletableFuture<Done> check(String edition, int first, int end) {
    CompletableFuture<Done> checked = CompletableFuture.completedFuture(Done.DONE);
    if (clusterVersion == VersionRange.OF_THIS_BUILD.newest()) {
      return checked;
    }
    for (int each = first; each < end; each++) {
      int number = each;
      checked = checked.thenCompose(_ -> index.readTable(edition, number)).thenCompose(this::check);
    }
    return checked;
  }

  private CompletableFuture<Done> check(BackupIndex.TableCopy copy) {
    TableSchema table = SchemaEditor.transplant(copy.schema(), 0, 0);
    CompletableFuture<Done> checked =
        CompletableFuture.completedFuture(require(Tagged.versionNeededBy(table), table));
    for (RegionRequest.Source region : copy.sources()) {
      String file = BackupFolder.objectFile(region.regionId(), region.manifest());
      checked =
          checked
              .thenCompose(_ -> index.folder().read(file))
              .thenApply(manifest -> require(ManifestVersions.clusterVersionFor(manifest), table));
    }
    return checked;
  }

  private Done require(int needed, TableSchema table) {
    if (needed > clusterVersion) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          ("\"%s\" in the backup needs cluster version %d, and the cluster runs at %d;"
                  + " run `tallow cluster version --turn-on` first")
              .formatted(table.name(), needed, clusterVersion));
    }
    return Done.DONE;
  }
}
