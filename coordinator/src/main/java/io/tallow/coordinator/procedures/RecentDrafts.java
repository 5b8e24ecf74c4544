package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Catalog;
import io.tallow.model.SchemaChange;
import io.tallow.model.draft.CatalogDraft;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Keeps each database's latest draft until one of its tables changes, so that a block's commit need
 * not work it out again. Drafts are held weakly, since a block may carry rows.
 */
final class RecentDrafts {
  private static final int MOST_DATABASES = 256;

  private record Kept(SchemaChange.Block block, long tableChanges, CatalogDraft draft) {}

  private final SequencedMap<Long, WeakReference<Kept>> byDatabase = new LinkedHashMap<>();

  @SuppressWarnings("ReferenceEquality") // A procedure's steps pass the one object on.
  CatalogDraft of(
      Catalog catalog, long databaseId, SchemaChange.Block block, Supplier<CatalogDraft> afresh) {
    WeakReference<Kept> reference = byDatabase.get(databaseId);
    Kept kept = reference == null ? null : reference.get();
    long tableChanges = catalog.tableChangesOf(databaseId);
    if (kept == null || kept.block != block || kept.tableChanges != tableChanges) {
      kept = new Kept(block, tableChanges, afresh.get());
      byDatabase.putLast(databaseId, new WeakReference<>(kept));
      if (byDatabase.size() > MOST_DATABASES) {
        byDatabase.pollFirstEntry();
      }
    }
    return kept.draft;
  }
}
