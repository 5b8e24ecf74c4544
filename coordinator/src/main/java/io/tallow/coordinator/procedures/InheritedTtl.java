package io.tallow.coordinator.procedures;

import io.tallow.model.TableSchema;
import io.tallow.model.TtlOrigin;
import io.tallow.model.version.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables that took their TTL from a database at that TTL or above: see {@link TtlOrigin}.
 */
record InheritedTtl(Context context, long databaseId) {
  /** The database's TTL may have risen since a gateway read it for this definition. */
  TableSchema admit(TableSchema definition) {
    return storable(TtlOrigin.following(definition, presentTtl()));
  }

  /**
   * Returns the table's definition for when the database gets another TTL.
   *
   * <p>A table without a recorded origin counts as having taken its TTL from the database if the
   * two are equal. A wrong guess keeps rows longer, where the opposite one would lose them. A
   * staged table is left to its block's commit.
   */
  TableSchema under(long nextTtlNanos, TableSchema table) {
    if (table.isStaged() || !TtlOrigin.isShorter(table.ttlNanos(), nextTtlNanos)) {
      return table;
    }
    boolean isGuessed = table.declaration().ttlOrigin() == null && table.ttlNanos() == presentTtl();
    return storable(
        TtlOrigin.following(isGuessed ? with(TtlOrigin.DATABASE, table) : table, nextTtlNanos));
  }

  private long presentTtl() {
    return context.catalog().database(databaseId).options().ttlNanos();
  }

  private TableSchema storable(TableSchema table) {
    return Feature.INHERITED_TTL.isOn(context.state().version()) ? table : with(null, table);
  }

  private static TableSchema with(@Nullable TtlOrigin origin, TableSchema table) {
    return table.withDeclaration(table.declaration().withTtlOrigin(origin));
  }
}
