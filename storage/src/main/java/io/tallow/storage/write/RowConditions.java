package io.tallow.storage.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.model.FieldDefault;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.RowLookup;
import io.tallow.model.scan.ScanPlan;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Services;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.fair.Job;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one batch takes for granted about its region's rows. The owner checks that before it logs
 * the batch, since only the owner can order the check against deletes (S23).
 *
 * <p>A row that leaves out a NOT NULL field, or a default that must be stored, must correct a
 * stored row. A row from a client that cannot see nanoseconds must have no stored row later in its
 * microsecond. A NULL must have {@linkplain EmptyFields nothing to clear}, and must not read as a
 * default.
 */
final class RowConditions {
  private static final int HEAP_BYTES_PER_ROW = 256;

  private final Region region;
  private final Set<RowLookup.Key> corrected = new LinkedHashSet<>();
  private final Set<RowLookup.Key> inMicroseconds = new LinkedHashSet<>();
  private final long deletionsBefore;
  private @Nullable EmptyFields empty;
  private Outcome outcome = Outcome.NOT_SERVING;

  private RowConditions(Region region) {
    this.region = region;
    deletionsBefore = region.deletions().begun();
  }

  /** Returns null for the usual batch, which is right whatever is stored. */
  static @Nullable RowConditions of(Region region, Batch batch) {
    RowRules rules = region.rulesOfNewRows();
    boolean isInMicroseconds = batch.use() != null && batch.use().inMicroseconds();
    int[] clearedIds = batch.use() == null ? null : batch.use().clearedIds();
    int[] nulledIds = batch.use() == null ? null : batch.use().nulledIds();
    // A block has checked its own rows, and holds the table until they are stored.
    if ((rules == null && !isInMicroseconds && clearedIds == null && nulledIds == null)
        || region.spec().mark() == RegionSpec.Mark.HELD) {
      return null;
    }
    var conditions = new RowConditions(region);
    if (rules != null || nulledIds != null) {
      Predicate<RowBuilder> readsDefault = readsDefaultOf(region.schema(), nulledIds);
      BiPredicate<RowBuilder, Long> isWhole =
          (row, _) -> (rules == null || rules.isWhole(row)) && !readsDefault.test(row);
      conditions.forEachKey(batch, isWhole.negate(), conditions.corrected::add);
      if (!conditions.corrected.isEmpty()) {
        conditions.forEachKey(batch, isWhole, conditions.corrected::remove);
      }
    }
    if (isInMicroseconds) {
      conditions.forEachKey(
          batch,
          (_, time) ->
              time % Timestamps.MICROSECOND == 0 && region.store().mayHaveNanosecondsAfter(time),
          conditions.inMicroseconds::add);
    }
    if (clearedIds != null) {
      conditions.empty = new EmptyFields(region, batch.rows(), clearedIds);
    }
    return clearedIds == null
            && conditions.corrected.isEmpty()
            && conditions.inMicroseconds.isEmpty()
        ? null
        : conditions;
  }

  private static Predicate<RowBuilder> readsDefaultOf(TableSchema table, int @Nullable [] ids) {
    if (ids == null) {
      return _ -> false;
    }
    List<FieldDefault> fields =
        FieldDefault.of(table).stream()
            .filter(each -> IntStream.of(ids).anyMatch(id -> id == each.field().id()))
            .toList();
    return row -> {
      BitSet given = row.fieldIds();
      return fields.stream()
          .anyMatch(each ->
              each.defaults() != null
                  && !given.get(each.defaults().id())
                  && !given.get(each.field().id()));
    };
  }

  private void forEachKey(
      Batch batch, BiPredicate<RowBuilder, Long> isWanted, Consumer<RowLookup.Key> action) {
    RowBuilder row = new RowBuilder();
    List<Integer> tagIds = ScanPlan.Table.of(region.schema()).tagIds();
    Map<List<Constant>, List<Constant>> series = new HashMap<>();
    for (var rows = new RowBatchReader(batch.rows()); rows.next(); ) {
      rows.copyTo(row);
      if (isWanted.test(row, rows.time())) {
        action.accept(
            new RowLookup.Key(
                series.computeIfAbsent(RowRules.tagsOf(row, tagIds), tags -> tags), rows.time()));
      }
    }
  }

  /** Keeps a correction of an earlier snapshot from changing what the logged batch relied on. */
  void noteInSnapshots() {
    if (region.snapshots().isEmpty()) {
      return;
    }
    noteInSnapshots(corrected, List.of());
    if (empty != null) {
      noteInSnapshots(empty.rows(), empty.fields());
    }
  }

  private void noteInSnapshots(Set<RowLookup.Key> rows, List<Expression.Column> fields) {
    if (rows.isEmpty()) {
      return;
    }
    List<Correction.Edit> read =
        rows.stream()
            .map(row -> new Correction.Edit(row.tags(), row.time(), List.of(), List.of()))
            .toList();
    List<Integer> tagIds = ScanPlan.Table.of(region.schema()).tagIds();
    region
        .snapshots()
        .noteReader(
            new Correction.Listed(tagIds, fields, List.of(), read),
            true,
            (long) HEAP_BYTES_PER_ROW * rows.size());
  }

  void close() {
    if (empty != null) {
      empty.close();
    }
  }

  /** Scans the region. The future never fails. */
  CompletableFuture<?> check(Services services, Job job) {
    LongSummaryStatistics times =
        corrected.stream().mapToLong(RowLookup.Key::time).summaryStatistics();
    if (!corrected.isEmpty() && region.deletions().mayReach(times.getMin(), times.getMax())) {
      return completedFuture(outcome);
    }
    CompletableFuture<Integer> filled =
        empty == null || empty.isEmpty()
            ? completedFuture(0)
            : empty.countFilled(lookup -> count(lookup, services, job));
    return count(corrected, RowLookup::of, services, job)
        .thenCombine(
            count(inMicroseconds, RowLookup::ofNanosecondsAfter, services, job)
                .thenCombine(filled, Integer::sum),
            (stored, unexpected) ->
                stored == corrected.size() && unexpected == 0 ? Outcome.DONE : Outcome.STALE_SCHEMA)
        .handle((found, failure) -> outcome = failure == null ? found : Outcome.BUSY);
  }

  /** Says what becomes of the batch if it is to be logged now, after the check. */
  Outcome outcome() {
    if (outcome == Outcome.DONE && empty != null && empty.mayHaveBeenFilled()) {
      return Outcome.STALE_SCHEMA;
    }
    return corrected.isEmpty() || region.deletions().begun() == deletionsBefore
        ? outcome
        : Outcome.NOT_SERVING;
  }

  private CompletableFuture<Integer> count(
      Set<RowLookup.Key> keys,
      BiFunction<TableSchema, Set<RowLookup.Key>, RowLookup> lookups,
      Services services,
      Job job) {
    return keys.isEmpty()
        ? completedFuture(0)
        : count(lookups.apply(region.schema(), keys), services, job);
  }

  private CompletableFuture<Integer> count(RowLookup lookup, Services services, Job job) {
    RegionStore.Snapshot rows = region.store().pin();
    Reservation memory = services.engine().scanMemory().open(job.tenant());
    return services
        .loop()
        .adopt(
            services
                .engine()
                .scan(lookup.nextScan(), List.of(rows), services.workers().of(job), memory))
        .thenAccept(page -> lookup.take(List.of(page)))
        .whenComplete((_, _) -> {
          rows.close();
          memory.close();
        })
        .thenCompose(_ ->
            lookup.isComplete()
                ? completedFuture(lookup.found().size())
                : count(lookup, services, job));
  }
}
