package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.time.ZoneOffset;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A column's texts in UTF-8. A tag repeats all through its series, so the last one is kept. */
final class EncodedTexts {
  private final ValueType type;
  private final UnaryOperator<String> escape;
  private @Nullable String last;
  private byte[] bytes = new byte[0];

  EncodedTexts(ValueType type, UnaryOperator<String> escape) {
    this.type = type;
    this.escape = escape;
  }

  /** The row must not be null. */
  byte[] at(Vector vector, int row) {
    String held = ((Vector.Texts) vector).get(row);
    if (!held.equals(last)) {
      last = held;
      String text = type.isPacked() ? ValueText.format(type, vector, row, ZoneOffset.UTC) : held;
      bytes = escape.apply(text).getBytes(UTF_8);
    }
    return bytes;
  }
}
