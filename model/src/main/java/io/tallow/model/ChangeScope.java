package io.tallow.model;

import io.tallow.model.version.Tag;
import java.util.List;

/**
 * The columns that a {@link TableChange} is confined to. A request that uses none of them means the
 * same before and after the change (S6).
 *
 * @param names hashes of their names, the old and the new
 */
@Tag("FieldChange")
public record ChangeScope(List<Integer> names, List<Integer> ids) {
  static ChangeScope of(List<Column> columns) {
    return new ChangeScope(
        columns.stream().map(column -> ColumnUse.hashOf(column.name())).toList(),
        columns.stream().map(Column::id).toList());
  }

  boolean overlaps(ColumnUse use) {
    return names.stream().anyMatch(use::hasName) || ids.stream().anyMatch(use::hasId);
  }
}
