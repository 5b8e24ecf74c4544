package io.tallow.storage.write;

import io.tallow.model.scan.RowLookup;
import io.tallow.storage.region.Change;
import io.tallow.storage.region.Region;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The fields that one batch's NULLs would clear. A write cannot clear, so the batch is taken only
 * if they are empty at the moment when it is logged (S23). A scan shows that for what is applied.
 * This class watches for all else: the writes in the log, later ones, and corrections.
 */
final class EmptyFields {
  private final Region region;
  private final int[] ids;

  /** For each row, positions among the ids. */
  private final Map<RowLookup.Key, BitSet> byRow = new LinkedHashMap<>();

  private final List<Change> otherWrites = new ArrayList<>();
  private final Runnable stopWatching;
  private final boolean wasCorrecting;
  private final long latestCorrection;

  EmptyFields(Region region, byte[] batch, int[] ids) {
    this.region = region;
    this.ids = ids;
    RowLookup.forEachRow(
        region.schema(),
        batch,
        (key, row) -> {
          BitSet given = row.fieldIds();
          for (int i = 0; i < ids.length; i++) {
            if (!given.get(ids[i])) {
              byRow.computeIfAbsent(key, _ -> new BitSet()).set(i);
            }
          }
        });
    stopWatching = region.watchWrites(otherWrites::add);
    wasCorrecting = region.deletions().isCorrecting();
    latestCorrection = region.deletions().latestCorrection();
  }

  boolean isEmpty() {
    return byRow.isEmpty();
  }

  RowLookup lookup() {
    return RowLookup.ofValues(region.schema(), ids, byRow);
  }

  /** Whether something that the scan could not see may have given one of them a value. */
  boolean mayHaveBeenFilled() {
    Set<RowLookup.Key> written = new HashSet<>();
    for (Change write : otherWrites) {
      RowLookup.forEachRow(
          region.schema(),
          write.body(),
          (key, _) -> {
            if (byRow.containsKey(key)) {
              written.add(key);
            }
          });
    }
    return !written.isEmpty()
        || (!isEmpty()
            && (wasCorrecting || region.deletions().latestCorrection() != latestCorrection));
  }

  void close() {
    stopWatching.run();
  }
}
