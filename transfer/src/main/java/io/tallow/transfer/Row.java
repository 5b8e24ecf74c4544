package io.tallow.transfer;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of a {@link TableShape}. A value is null or its plain text: a number as Java reads it,
 * true or false, or the text itself.
 */
record Row(Instant time, List<@Nullable String> tags, List<@Nullable String> fields) {
  long nanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }

  /** The tags and then the fields. */
  List<@Nullable String> values() {
    var values = new ArrayList<@Nullable String>(tags);
    values.addAll(fields);
    return values;
  }
}
