package io.tallow.cli.transfer;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The headings that an existing table has a use for, other than as its time. */
record ColumnClaims(List<String> tags, List<String> fields) {
  static ColumnClaims of(Optional<TableShape> table) {
    return new ColumnClaims(
        table.map(TableShape::tags).orElse(List.of()),
        table.stream()
            .flatMap(each -> each.fields().stream())
            .map(TableShape.Field::name)
            .toList());
  }

  boolean isTag(String heading) {
    return tags.stream().anyMatch(heading::equalsIgnoreCase);
  }

  boolean isColumn(String heading) {
    return Stream.concat(tags.stream(), fields.stream()).anyMatch(heading::equalsIgnoreCase);
  }
}
