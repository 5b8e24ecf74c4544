package io.tallow.model.scan;

import io.tallow.model.bytes.TextReader;
import org.jspecify.annotations.Nullable;

/**
 * The size of some texts: about what they take when they are sent, and what they take as strings.
 */
public record TextSize(long characters, long heapBytes) {
  public static final TextSize NONE = new TextSize(0, 0);

  public TextSize plus(TextSize other) {
    return other.characters == 0
        ? this
        : new TextSize(characters + other.characters, heapBytes + other.heapBytes);
  }

  public TextSize plus(String text) {
    return new TextSize(characters + text.length(), heapBytes + TextReader.heapBytesOf(text));
  }

  public TextSize replacing(@Nullable String old, String text) {
    return old == null
        ? plus(text)
        : plus(text).plus(new TextSize(-old.length(), -TextReader.heapBytesOf(old)));
  }
}
