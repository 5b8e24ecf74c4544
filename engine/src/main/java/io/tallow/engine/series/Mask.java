package io.tallow.engine.series;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.Arrays;
import java.util.List;

/**
 * Values that an object still holds, but that were deleted or replaced.
 *
 * @param columnIds the fields that it hides in those rows, or none if it hides the rows themselves
 */
public record Mask(Cover cover, List<Integer> columnIds) {

  public boolean hidesRows() {
    return columnIds.isEmpty();
  }

  public void writeTo(ByteSink sink) {
    cover.writeTo(sink);
    sink.putUnsigned(columnIds.size());
    columnIds.forEach(sink::putUnsigned);
  }

  public static Mask readFrom(ByteSource source) {
    Cover cover = Cover.readFrom(source);
    Integer[] columnIds = new Integer[source.getCount()];
    Arrays.setAll(columnIds, _ -> source.getCount());
    return new Mask(cover, List.of(columnIds));
  }
}
