package io.tallow.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.ReadContext;
import io.tallow.gateway.routing.Router;
import io.tallow.model.KeyRange;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.RowLookup;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one request that leave out a field which is NOT NULL or whose default must be stored.
 * Such a row is fine if it corrects a stored one, so the request is encoded, those rows are looked
 * up, and it is encoded again. Tables that declare nothing never come here.
 */
final class PartialRows {
  private static final int BYTES_PER_ROW = 256;

  /**
   * Whether the table has all of a row's columns. A row that lacks some is judged by its others,
   * and made by a later attempt. That attempt also judges anew the lines that correct it.
   */
  enum Stand {
    COMPLETE,
    LACKS_FIELD,
    /** No stored row has that tag, so the row is new. */
    LACKS_TAG
  }

  private static final class OfTable {
    final TableView table;
    final Set<RowLookup.Key> unknown = new LinkedHashSet<>();
    final Map<RowLookup.Key, Boolean> isStored = new HashMap<>();

    /** Those among the looked-up rows that the present attempt has already made. */
    final Set<RowLookup.Key> made = new HashSet<>();

    OfTable(TableView table) {
      this.table = table;
    }

    /** A key has a value for each tag, so a new tag outdates it. */
    boolean holdsFor(TableSchema schema) {
      return schema.holds(table.schema(), Reliance.ROWS, null)
          && (schema.version() == table.schema().version()
              || schema.rowKey().size() == table.schema().rowKey().size());
    }
  }

  private final Map<Long, OfTable> byTable = new LinkedHashMap<>();
  private final @Nullable Reservation memory;
  private final long nowNanos;

  PartialRows(@Nullable Reservation memory, long nowNanos) {
    this.memory = memory;
    this.nowNanos = Precision.MICROSECONDS.truncate(nowNanos);
  }

  void beginAttempt() {
    byTable.values().forEach(known -> known.made.clear());
  }

  /** Completes a row. Returns false if it must first be looked up, and throws if it is bad. */
  boolean admit(
      TablePlan plan, TableView table, RowRules rules, RowBuilder row, long time, Stand stand) {
    refuseFor(plan, rules.faultOf(row));
    if (stand == Stand.LACKS_TAG) {
      refuseFor(plan, rules.completeNew(row, nowNanos));
      return true;
    }
    boolean isPartial = rules.isPartial(row);
    TableSchema schema = table.schema();
    OfTable known = byTable.get(schema.id());
    if (known == null && !isPartial) {
      return true;
    }
    if (known == null || !known.holdsFor(schema)) {
      known = new OfTable(table);
      byTable.put(schema.id(), known);
    }
    var key = new RowLookup.Key(rules.tagsOf(row), time);
    Boolean isStored = known.isStored.get(key);
    if (isStored == null) {
      if (isPartial && known.unknown.add(key) && memory != null) {
        memory.charge(BYTES_PER_ROW + 2L * row.tagSet().length);
      }
      return !isPartial;
    }
    if (!isStored && !known.made.contains(key)) {
      refuseFor(plan, rules.completeNew(row, nowNanos));
      if (stand == Stand.COMPLETE) {
        known.made.add(key);
      }
    }
    return true;
  }

  private static void refuseFor(TablePlan plan, @Nullable String fault) {
    if (fault != null) {
      throw plan.refuse(fault);
    }
  }

  boolean hasUnknown() {
    for (OfTable known : byTable.values()) {
      if (!known.unknown.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** If a table has changed meanwhile, its rows stay unknown, and the next attempt asks again. */
  CompletableFuture<?> lookUp(Router router, String tenant, Deadline deadline) {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    byTable.forEach((id, known) -> {
      Set<RowLookup.Key> keys = new LinkedHashSet<>(known.unknown);
      known.unknown.clear();
      TableView table = router.mirror().table(id);
      if (table != null && known.holdsFor(table.schema()) && !keys.isEmpty()) {
        RowLookup lookup = RowLookup.of(table.schema(), keys);
        lookups.add(
            run(lookup, router, table, ReadContext.of(router.loop(), tenant, deadline.remaining()))
                .thenCompose(isCurrent -> {
                  if (isCurrent) {
                    keys.forEach(key -> known.isStored.put(key, lookup.found().contains(key)));
                  }
                  return isCurrent
                      ? completedFuture(router.mirror().current())
                      : router.mirror().confirmed();
                }));
      }
    });
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new));
  }

  /** Reads page after page. Gives false if the table has changed. */
  private static CompletableFuture<Boolean> run(
      RowLookup lookup, Router router, TableView table, ReadContext context) {
    ScanPlan next = lookup.nextScan();
    return router
        .scan(table.schema(), table.routesOf(next.keyRanges(KeyRange.ALL)), next, context)
        .thenCompose(results -> {
          if (results.isEmpty()) {
            return completedFuture(false);
          }
          lookup.take(results.get());
          return lookup.isComplete() ? completedFuture(true) : run(lookup, router, table, context);
        });
  }
}
