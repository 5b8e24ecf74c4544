package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Column;
import io.tallow.model.Expiry;
import io.tallow.model.KeyRange;
import io.tallow.model.Reliance;
import io.tallow.model.Rollup;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableChange.Kind;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.NetRows;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.wire.Codec;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a block would make of the present catalog. However many statements touch a table, it gets
 * just one new version, since a region follows only one step at a time (S5).
 */
final class BlockPlan {
  /** A table that keeps its regions, or gets new ones, and needs a new version. */
  private record Revision(TableSchema old, TableSchema definition, Set<Kind> besides) {
    TableSchema next(Context context, Expiry expiry) {
      return SchemaEditor.successor(old, definition, TtlChange.of(context, old, expiry), besides);
    }
  }

  private record Committed(Context context, long databaseId) implements CatalogDraft.Base {
    @Override
    public TableSchema admit(TableSchema definition) {
      return new InheritedTtl(context, databaseId).admit(definition);
    }

    @Override
    public @Nullable TableSchema table(String name) {
      Table table = context.catalog().findTable(databaseId, name);
      return table == null ? null : table.schema();
    }

    @Override
    public Collection<TableSchema> tables() {
      return context.catalog().tablesOf(databaseId).stream()
          .filter(Table::visible)
          .map(Table::schema)
          .toList();
    }
  }

  private final Committed committed;
  private final CatalogDraft draft;
  private final boolean needsClient;
  private final List<SchemaChange.Block.Copy> copies;
  private final Map<Long, Revision> revisions = new LinkedHashMap<>();
  private final List<TableSchema> nextVersions = new ArrayList<>();

  BlockPlan(Context context, SchemaChange.Block block) {
    needsClient = block.sender() != null;
    copies = block.allCopies();
    committed = new Committed(context, context.catalog().database(block.database()).id());
    draft =
        context
            .drafts()
            .of(
                context.catalog(),
                committed.databaseId(),
                block,
                () -> CatalogDraft.of(committed.databaseId(), committed, block));
    draft.touched().stream()
        .filter(table -> !table.isDropped() && !table.schema().isView())
        .forEach(this::revise);
    draft.touched().forEach(this::addAnchor);
    // The commit waits for the hosts' time if it matters. The marks do not depend on it.
    for (Revision revision : revisions.values()) {
      TableSchema next = revision.next(context, context.expiryIn(revision.old().databaseId()));
      if (next.version() != revision.old().version()) {
        nextVersions.add(next);
      }
    }
  }

  private void revise(DraftTable table) {
    TableSchema staged = stagedFor(table);
    TableSchema old = staged != null ? staged : table.origin();
    if (old == null) {
      return;
    }
    Set<Kind> besides = EnumSet.noneOf(Kind.class);
    if (table.isTruncated() && staged == null) {
      besides.add(Kind.ROWS_REPLACED);
    }
    if (!table.rows().isEmpty()) {
      besides.add(Kind.ROWS_ADDED);
      if (table.takesTurn()) {
        besides.add(Kind.DESCRIPTION);
      }
    }
    TableSchema definition = table.schema();
    if (staged != null) {
      definition = definition.withExpiry(definition.ttlNanos(), staged.expiredBefore());
    }
    revisions.put(old.id(), new Revision(old, definition, besides));
  }

  /**
   * A view has no region that could refuse a plan made from its old definition. So a table that the
   * old definition reads gets a new version in its place.
   */
  private void addAnchor(DraftTable view) {
    TableSchema origin = view.origin();
    if (origin != null && view.needsAnchor()) {
      draft
          .anchorOf(origin)
          .ifPresent(table ->
              revisions
                  .computeIfAbsent(
                      table.id(), _ -> new Revision(table, table, EnumSet.noneOf(Kind.class)))
                  .besides()
                  .add(Kind.VIEWS));
      ended().forEach(table -> revisions.remove(table.schema().id()));
    }
  }

  CatalogDraft draft() {
    return draft;
  }

  /** The staged table that takes this one's place, if there is one. */
  @Nullable TableSchema stagedFor(DraftTable table) {
    String name = table.staged();
    return name == null ? null : staged(name, table);
  }

  List<SchemaChange.Block.Copy> copies() {
    return copies;
  }

  TableSchema staged(String name, DraftTable table) {
    TableSchema staged = committed.table(name);
    if (staged == null) {
      throw SeenTable.conflict(
          "the rows for \""
              + table.schema().name()
              + "\" were discarded while their gateway was out of reach");
    }
    return staged;
  }

  /** The committed tables that are dropped, or that give their place to a staged one. */
  List<DraftTable> ended() {
    return draft.touched().stream()
        .filter(table -> table.origin() != null && !table.schema().isView())
        .filter(table -> table.isDropped() || table.staged() != null)
        .toList();
  }

  /**
   * Whether values leave their names or expire sooner, which they may only while the block's client
   * waits.
   */
  boolean removesForClient(DraftTable table) {
    return needsClient && (table.isTruncated() || table.isDropped() || losesValues(table));
  }

  private static boolean losesValues(DraftTable table) {
    TableSchema old = table.origin();
    TableSchema now = table.schema();
    return old != null
        && !old.isView()
        && (losesAName(old, now)
            || isShorter(now.ttlNanos(), old.ttlNanos())
            || (old.isTtlInDoubt() && !now.isTtlInDoubt())
            || !old.allRollups().stream().allMatch(view -> keepsBuckets(view, now)));
  }

  private static boolean keepsBuckets(Rollup old, TableSchema table) {
    return table.allRollups().stream()
        .anyMatch(view ->
            view.id() == old.id()
                && view.name().equals(old.name())
                && view.isTtlInDoubt() == old.isTtlInDoubt()
                && !isShorter(view.ttlNanos(), old.ttlNanos()));
  }

  private static boolean isShorter(long ttlNanos, long oldTtlNanos) {
    return ttlNanos != 0 && (oldTtlNanos == 0 || ttlNanos < oldTtlNanos);
  }

  private static boolean losesAName(TableSchema old, TableSchema now) {
    return !old.name().equals(now.name())
        || old.visibleColumns().stream()
            .anyMatch(column -> {
              Column named = now.column(column.name());
              return named == null || named.id() != column.id();
            });
  }

  List<TableSchema> nextVersions() {
    return nextVersions;
  }

  List<Long> alteredTables() {
    return nextVersions.stream().map(TableSchema::id).toList();
  }

  boolean changesTtl() {
    return revisions.values().stream()
        .anyMatch(each ->
            each.old().ttlNanos() != each.definition().ttlNanos()
                || each.old().isTtlInDoubt() != each.definition().isTtlInDoubt()
                || !each.old().allRollups().equals(each.definition().allRollups()));
  }

  /**
   * A longer TTL would not show a row that has expired on its way, though it is within that TTL.
   */
  void requireRowsStillLive() {
    for (TableSchema next : nextVersions) {
      DraftTable table = draft.touched(next.id());
      if (table != null
          && !table.rows().isEmpty()
          && requireNonNull(next.changes()).getFirst().kinds().contains(Kind.TTL_RAISED)
          && new NetRows(table).addsRowBefore(next.expiredBefore())) {
        throw SeenTable.conflict(
            "a row for \"" + next.name() + "\" expired under its earlier TTL before the commit");
      }
    }
  }

  List<Change.TableMarked> marks() {
    List<Change.TableMarked> marks = new ArrayList<>();
    for (TableSchema next : nextVersions) {
      Revision revision = requireNonNull(revisions.get(next.id()));
      // A write must ask too if rows are added, or it could be seen without them and then be
      // undone.
      boolean sparesWrites =
          next.holds(revision.old(), Reliance.WRITE, null)
              && !revision.besides().contains(Kind.ROWS_ADDED);
      marks.add(
          new Change.TableMarked(
              next.id(),
              sparesWrites ? RegionSpec.Mark.ADDITIVE : RegionSpec.Mark.FULL,
              requireNonNull(next.changes()).getFirst().scope()));
    }
    ended()
        .forEach(
            table -> marks.add(new Change.TableMarked(table.schema().id(), RegionSpec.Mark.FULL)));
    return marks;
  }

  List<Long> tablesWithRows() {
    return withRows().map(table -> table.schema().id()).toList();
  }

  /** The rows that it updates or deletes are changed as those of any correction are (S20). */
  List<CorrectRows.Job> corrections(long id) {
    return withRows()
        .filter(NetRows::hasCorrection)
        .map(table ->
            CorrectRows.Job.ofBlock(
                id,
                table.schema().id(),
                new NetRows(table)
                    .correction()
                    .keysIn(requireNonNull(table.origin()), KeyRange.ALL)))
        .toList();
  }

  byte[] encodedCorrection(long tableId) {
    return Codec.encode(new NetRows(requireNonNull(draft.touched(tableId))).correction());
  }

  List<TableRows> rows() {
    return withRows().map(TableRows::of).toList();
  }

  private Stream<DraftTable> withRows() {
    return draft.touched().stream().filter(table -> !table.rows().isEmpty());
  }
}
