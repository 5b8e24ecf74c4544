package io.tallow.influxql.plan;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a result's rows form series. A row has the name if that varies, then the tags, and then the
 * columns. The rows of a series come together.
 *
 * @param name that of all series, or null if they have none or it varies
 * @param zone in which times are shown
 */
public record Shape(
    @Nullable String name,
    boolean isNameInRows,
    List<String> tags,
    List<String> columns,
    ZoneId zone) {

  /** Where the columns begin in a row. */
  public int firstColumn() {
    return (isNameInRows ? 1 : 0) + tags.size();
  }
}
