package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.Declaration.Default;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.scan.RollupQuery;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a table read the NULLs that were stored under a lost default. A field stores NULL as a
 * reserved value from its first default on, so such a field gets a default and loses it again.
 */
final class LostDefaults {
  /** The cluster version that brought defaults. */
  static final int SINCE = 5;

  private static final Default ANY = new Default(Default.Kind.NOW, null);

  private LostDefaults() {}

  static List<Change> repair(Table table, Set<Integer> fieldsWithDefaults) {
    TableSchema schema = table.schema();
    // A materialized view depends on how its fields are read.
    Set<Integer> readByViews = RollupQuery.columnsReadIn(schema);
    List<AlterAction> actions =
        schema.fields().stream()
            .filter(field -> fieldsWithDefaults.contains(field.id()))
            .filter(field -> !field.isHidden() && field.declaration().fallback() == null)
            .filter(field -> !readByViews.contains(field.id()))
            .limit(TableSchema.MOST_COLUMNS - schema.columns().size())
            .flatMap(LostDefaults::setAndDropDefault)
            .toList();
    if (actions.isEmpty()) {
      return List.of();
    }
    return List.of(
        new Change.TableAltered(
            SchemaEditor.edit(schema, actions).after(TableChange.Kind.ROWS_REPLACED)),
        new Change.TableMarked(table.id(), table.mark(), table.pending()));
  }

  private static Stream<AlterAction> setAndDropDefault(Column field) {
    return Stream.of(
        new AlterAction.SetDefault(field.name(), ANY),
        new AlterAction.SetDefault(field.name(), null));
  }
}
