package io.tallow.model.expression;

import static java.util.Objects.requireNonNull;

import io.tallow.model.memory.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * A column of the table that an {@link Expression.Lookup} carries to every storage node. Messages
 * are encoded and decoded on the nodes' loops, so many texts are joined into one. That makes a
 * plain copy of what would be a call and two objects for each row.
 *
 * @param plain the values, unless they are joined
 * @param bounds where each row's text begins, and then the last one's end. The bound after a null
 *     row has its bits inverted.
 */
public record LookupColumn(@Nullable Vector plain, String joined, int[] bounds) {
  private static final int FEWEST_JOINED = 256;

  public static LookupColumn of(Vector values) {
    if (!(values instanceof Vector.Texts(var texts, int size)) || size < FEWEST_JOINED) {
      return new LookupColumn(values, "", new int[0]);
    }
    int[] bounds = new int[size + 1];
    StringBuilder joined = new StringBuilder();
    for (int row = 0; row < size; row++) {
      String text = texts[row];
      if (text != null) {
        Scratch.charge(2L * Character.BYTES * text.length());
        joined.append(text);
      }
      bounds[row + 1] = text == null ? ~joined.length() : joined.length();
    }
    return new LookupColumn(null, joined.toString(), bounds);
  }

  int size() {
    return plain == null ? bounds.length - 1 : plain.size();
  }

  Vector numbers() {
    return requireNonNull(plain);
  }

  /** Compares two values that are not null. */
  int compare(ValueType type, int row, Vector others, int otherRow) {
    if (plain != null) {
      return ValueOrder.compare(type, plain, row, others, otherRow);
    }
    String other = ((Vector.Texts) others).get(otherRow);
    return type == ValueType.TEXT
        ? ValueOrder.compare(joined, startOf(row), bounds[row + 1], other)
        : ValueOrder.compare(type, textAt(row), other);
  }

  /** As {@link Vector#takeOrNull}. */
  Vector takeOrNull(int[] rows) {
    if (plain != null) {
      return plain.takeOrNull(rows);
    }
    @Nullable String[] texts = new String[rows.length];
    for (int i = 0; i < rows.length; i++) {
      if (i > 0 && rows[i] == rows[i - 1]) {
        texts[i] = texts[i - 1];
      } else if (rows[i] >= 0 && bounds[rows[i] + 1] >= 0) {
        String text = textAt(rows[i]);
        Scratch.chargeText(text.length());
        texts[i] = text;
      }
    }
    return new Vector.Texts(texts, texts.length);
  }

  private String textAt(int row) {
    return joined.substring(startOf(row), bounds[row + 1]);
  }

  private int startOf(int row) {
    return Math.max(bounds[row], ~bounds[row]);
  }
}
