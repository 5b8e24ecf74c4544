package io.tallow.model.draft;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.FieldDefault;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import java.util.List;

/**
 * What a table's later definition demands, and the rows of an earlier one need not meet.
 *
 * @param required the columns that need a value in every row, and that no fallback gives one
 */
public record NewConstraints(List<Column> required, List<TableDeclaration.Index> unique) {
  public static NewConstraints between(TableSchema before, TableSchema after) {
    return new NewConstraints(
        after.visibleColumns().stream()
            .filter(column -> isNewlyRequired(before, after, column))
            .toList(),
        after.uniqueIndexes().stream()
            .filter(index ->
                !before.uniqueIndexes().contains(index)
                    || after.columnsOf(index).stream()
                        .anyMatch(column -> isNewlyRounded(before, after, column)))
            .toList());
  }

  public boolean isEmpty() {
    return required.isEmpty() && unique.isEmpty();
  }

  private static boolean isNewlyRounded(TableSchema before, TableSchema after, Column column) {
    Column former = after.fallbackOf(column);
    return column.id() >= before.nextColumnId()
        && former != null
        && (Widening.rounds(former, column) || isNewlyRounded(before, after, former));
  }

  private static boolean isNewlyRequired(TableSchema before, TableSchema after, Column column) {
    Declaration declared = column.declaration();
    for (Column same = column; same != null; same = after.fallbackOf(same)) {
      if (same.id() < before.nextColumnId()) {
        return declared.notNull() && !before.requires(before.column(same.id()));
      }
    }
    return (declared.notNull() || declared.byDefault() != null)
        && FieldDefault.unwrittenValue(declared, after::column) == null;
  }
}
