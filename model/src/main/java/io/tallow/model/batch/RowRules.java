package io.tallow.model.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.TableSchema;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Holds rows to their table's declarations, whichever way they come in. */
public final class RowRules {
  private final int[] ids;
  private final List<Column> columns;
  private final List<Column> requiredTags;

  private RowRules(List<Column> restricted) {
    columns = restricted;
    ids = restricted.stream().mapToInt(Column::id).toArray();
    requiredTags = restricted.stream().filter(column -> column.declaration().notNull()).toList();
  }

  /** Gives nothing for the usual table, which declares nothing. */
  public static Optional<RowRules> of(TableSchema table) {
    List<Column> restricted =
        table.columns().stream().filter(column -> column.declaration().restricts()).toList();
    return restricted.isEmpty() ? Optional.empty() : Optional.of(new RowRules(restricted));
  }

  /** Says what is wrong with a row, or returns null. */
  public @Nullable String faultOf(RowBuilder row) {
    for (int i = 0; i < row.fieldCount; i++) {
      Column column = restricted(FieldKind.columnId(row.fields[i]));
      if (column != null && !fits(column, row.cells[i], row.tail.array())) {
        return misfit(column);
      }
    }
    List<Column> lacking = new ArrayList<>(requiredTags);
    var tags = new ByteSource(row.tags.array(), 0);
    while (tags.position() < row.tags.size()) {
      Column column = restricted(tags.getCount());
      int length = tags.getCount();
      int offset = tags.skip(length);
      if (column != null
          && !fits(column.declaration(), new String(tags.array(), offset, length, UTF_8))) {
        return misfit(column);
      }
      lacking.remove(column);
    }
    return lacking.isEmpty()
        ? null
        : "tag '" + lacking.getFirst().name() + "' is declared NOT NULL";
  }

  private @Nullable Column restricted(int id) {
    int position = Arrays.binarySearch(ids, id);
    return position < 0 ? null : columns.get(position);
  }

  private static boolean fits(Column field, int cell, byte[] tail) {
    Declaration declared = field.declaration();
    int offset = cell >>> Cells.SCALE_BITS;
    if (declared.type() == null) {
      return declared.fits(
          new String(tail, offset + Integer.BYTES, Bytes.getInt(tail, offset), UTF_8));
    }
    boolean isInTail = (cell & Cells.IN_TAIL) == Cells.IN_TAIL;
    return declared.type().holds(isInTail ? Bytes.getLong(tail, offset) : cell >> Cells.SCALE_BITS);
  }

  /** A number has one spelling, or 7 and 07 would be two series with one key. */
  private static boolean fits(Declaration declared, String tag) {
    if (declared.type() == null) {
      return declared.fits(tag);
    }
    try {
      long number = Long.parseLong(tag);
      return declared.type().holds(number) && Long.toString(number).equals(tag);
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private static String misfit(Column column) {
    Declaration declared = column.declaration();
    return declared.type() == null
        ? "the value of '%s' is longer than its %d characters"
            .formatted(column.name(), declared.length())
        : "the value of '%s' is no plain %s".formatted(column.name(), declared.type());
  }
}
