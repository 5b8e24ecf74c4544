package io.tallow.transfer;

import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * Parquet has no durations, so Arrow writes integers, and keeps their unit in a note of its own.
 */
final class ArrowDurations {
  /** In the order of Arrow's numbers for them. */
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  private ArrowDurations() {}

  /** The unit of each column of durations, by its name. */
  static Map<String, ChronoUnit> in(Map<String, String> metadata) {
    var units = new HashMap<String, ChronoUnit>();
    String note = metadata.get("ARROW:schema");
    if (note == null) {
      return units;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(note));
    // The message follows its length. Since Arrow 0.15, a marker stands before that.
    bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      if (field.typeType() == Type.Duration) {
        units.put(field.name(), UNITS.get(((Duration) field.type(new Duration())).unit()));
      }
    }
    return units;
  }
}
