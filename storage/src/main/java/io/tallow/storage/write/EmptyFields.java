package io.tallow.storage.write;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.RowLookup;
import io.tallow.storage.region.Change;
import io.tallow.storage.region.Filling;
import io.tallow.storage.region.Region;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
  private final List<Filling> corrections = new ArrayList<>();
  private final Runnable stopWatchingCorrections;

  /** Null unless an UPDATE made it worth finding out which of the rows are stored. */
  private @Nullable RowLookup stored;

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
    stopWatchingCorrections = region.deletions().watchFillings(corrections::add);
  }

  boolean isEmpty() {
    return byRow.isEmpty();
  }

  Set<RowLookup.Key> rows() {
    return byRow.keySet();
  }

  List<Expression.Column> fields() {
    return region.schema().columns().stream()
        .filter(column -> IntStream.of(ids).anyMatch(id -> id == column.id()))
        .map(column -> new Expression.Column(column.id(), ValueType.of(column)))
        .toList();
  }

  /** Gives the number of rows in which one of the fields has a value. */
  CompletableFuture<Integer> countFilled(Function<RowLookup, CompletableFuture<Integer>> count) {
    RowLookup values = RowLookup.ofValues(region.schema(), ids, byRow);
    if (corrections.stream().noneMatch(this::mayFill)) {
      return count.apply(values);
    }
    stored = RowLookup.of(region.schema(), byRow.keySet());
    return count.apply(stored).thenCombine(count.apply(values), (_, filled) -> filled);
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
    return !written.isEmpty() || corrections.stream().anyMatch(this::mayFill);
  }

  private boolean mayFill(Filling correction) {
    Set<RowLookup.Key> rows =
        stored == null || corrections.stream().anyMatch(Filling::addsRows)
            ? byRow.keySet()
            : stored.found();
    return byRow.entrySet().stream()
        .filter(row -> rows.contains(row.getKey()))
        .anyMatch(row ->
            row.getValue().stream()
                .anyMatch(i -> correction.mayReach(row.getKey().time(), ids[i])));
  }

  void close() {
    stopWatching.run();
    stopWatchingCorrections.run();
  }
}
