package io.tallow.transfer;

import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a file's other columns say of a number such as 49,987.
 *
 * @param style the one that all telling columns share, if any
 * @param isProven whether a column shows it, and not only the separator
 * @param groupsThousands whether some number surely has a mark between thousands
 */
record FileStyle(@Nullable NumberStyle style, boolean isProven, boolean groupsThousands) {
  /**
   * Commas between cells imply points, so a column that tells otherwise, and may hold lists such as
   * "3,17", leaves the others open.
   */
  static FileStyle of(char separator, List<ColumnSurvey> columnsOfNumbers) {
    var styles = EnumSet.noneOf(NumberStyle.class);
    columnsOfNumbers.forEach(column -> column.provenStyle().ifPresent(styles::add));
    boolean isProven = !styles.isEmpty();
    if (separator == ',') {
      styles.add(NumberStyle.POINT);
    }
    return new FileStyle(
        styles.size() == 1 ? styles.iterator().next() : null,
        isProven,
        columnsOfNumbers.stream().anyMatch(ColumnSurvey::surelyGroupsThousands));
  }
}
