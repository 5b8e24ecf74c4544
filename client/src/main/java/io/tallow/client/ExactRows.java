package io.tallow.client;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Reads a result whose numerics keep every digit, and print as the server wrote them. */
final class ExactRows {
  private static final int LONGEST_NUMBER = 5000;
  private static final ObjectReader READER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNumberLength(LONGEST_NUMBER).build())
                  .build())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build()
          .readerFor(Rows.class);

  private static final class Numeric extends BigDecimal {
    private static final long serialVersionUID = 1;

    Numeric(BigDecimal value) {
      super(value.unscaledValue(), value.scale());
    }

    @Override
    public String toString() {
      return toPlainString();
    }
  }

  private ExactRows() {}

  /** Doubles are taken from a reading of their own, since a decimal has no minus zero. */
  static Rows read(byte[] json) {
    Rows rows = READER.readValue(json);
    int[] numeric =
        IntStream.range(0, rows.columns().size())
            .filter(column -> rows.columns().get(column).type().startsWith("numeric"))
            .toArray();
    if (numeric.length > 0) {
      Rows exact = READER.with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).readValue(json);
      for (int row = 0; row < rows.size(); row++) {
        for (int column : numeric) {
          rows.rows().get(row).set(column, plain(exact.cell(row, column)));
        }
      }
    }
    return rows;
  }

  private static @Nullable Object plain(@Nullable Object cell) {
    if (cell instanceof List<?> array) {
      return array.stream().<@Nullable Object>map(ExactRows::plain).toList();
    }
    return cell instanceof BigDecimal number ? new Numeric(number) : cell;
  }
}
