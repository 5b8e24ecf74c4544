package io.tallow.transfer;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The headings that an existing table has a use for. */
record ColumnClaims(@Nullable String time, List<String> tags, List<String> fields) {
  static ColumnClaims of(Optional<TableShape> table) {
    return new ColumnClaims(
        table.map(TableShape::time).orElse(null),
        table.map(TableShape::tagNames).orElse(List.of()),
        table.stream().flatMap(each -> each.fields().stream()).map(TableColumn::name).toList());
  }

  boolean isTag(String heading) {
    return tags.stream().anyMatch(heading::equalsIgnoreCase);
  }

  /** Whether it is a tag or a field. */
  boolean isColumn(String heading) {
    return Stream.concat(tags.stream(), fields.stream()).anyMatch(heading::equalsIgnoreCase);
  }
}
