package io.tallow.wire;

import io.tallow.model.Alert;
import io.tallow.model.Column;
import io.tallow.model.Database;
import io.tallow.model.Declaration;
import io.tallow.model.Rollup;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog's entries are charged: about what one copy takes in a node, with its indexes.
 */
public final class CatalogBytes {
  public static final int REGION = 640;

  private static final int ENTRY = 512;
  private static final int NAME = 96;

  private CatalogBytes() {}

  public static long of(Database database) {
    return ENTRY + ofName(database.name());
  }

  public static long of(Token token) {
    return ENTRY + ofName(token.name()) + ofName(token.hash());
  }

  public static long of(Alert alert) {
    return ENTRY
        + ofName(alert.name())
        + ofName(alert.rule().query())
        + alert.rule().key().stream().mapToLong(CatalogBytes::ofName).sum();
  }

  public static long of(TableSchema table) {
    long bytes = ENTRY + ofName(table.name());
    for (Column column : table.columns()) {
      bytes += ofName(column.name());
      if (column.declared() != null) {
        bytes += of(column.declared());
      }
    }
    if (table.declared() != null) {
      bytes += of(table.declared());
    }
    for (Rollup rollup : table.allRollups()) {
      bytes += ofName(rollup.name()) + of(rollup.view()) + ofName(rollup.contents().query());
    }
    View view = table.view();
    return view == null ? bytes : bytes + of(view);
  }

  /** How much more the second version is charged. It reads only the columns that differ. */
  public static long growth(TableSchema old, TableSchema next) {
    TableRevision revision = TableRevision.between(old, next);
    List<Column> replaced =
        old.columns().subList(revision.keptFirst(), old.columns().size() - revision.keptLast());
    return of(revision.outline()) - of(old.withColumns(replaced));
  }

  private static long of(Declaration column) {
    return NAME
        + ofText(column.comment())
        + (column.byDefault() == null ? 0 : ofText(column.byDefault().value()))
        + (column.fallback() == null ? 0 : ofText(column.fallback().value()));
  }

  private static long of(TableDeclaration table) {
    return ofText(table.comment())
        + ofText(table.keyName())
        + table.indexes().stream()
            .mapToLong(index -> ofName(index.name()) + (long) NAME * index.columnIds().size())
            .sum();
  }

  private static long ofText(@Nullable String text) {
    return text == null ? 0 : ofName(text);
  }

  public static long of(View view) {
    long bytes = ofName(view.query()) + ofName(view.zone());
    for (View.Output output : view.outputs()) {
      bytes += ofName(output.name()) + ofName(output.type());
    }
    for (View.Source source : view.sources()) {
      bytes += ofName(source.writtenAs()) + ofName(source.table());
      bytes += source.columns().stream().mapToLong(input -> ofName(input.name())).sum();
    }
    return bytes;
  }

  /** A column, or any other small record around a text. */
  public static long ofName(String name) {
    return NAME + 2L * name.length();
  }
}
