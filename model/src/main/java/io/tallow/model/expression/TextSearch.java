package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.List;

/** Finds one text in another. That can take the product of their lengths, so it can be stopped. */
final class TextSearch {
  private static final int SHORT_TARGET = 16;

  private TextSearch() {}

  static int indexOf(String text, String target, int from) {
    if (target.length() <= SHORT_TARGET) {
      return text.indexOf(target, from);
    }
    String start = target.substring(0, SHORT_TARGET);
    int at = text.indexOf(start, from);
    while (at >= 0 && !text.startsWith(target, at)) {
      Scratch.work(target.length() / SHORT_TARGET);
      at = text.indexOf(start, at + 1);
    }
    return at;
  }

  /** The parts between the delimiters. An empty one cuts nothing. */
  static List<String> split(String text, String delimiter) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int at; !delimiter.isEmpty() && (at = indexOf(text, delimiter, start)) >= 0; ) {
      Scratch.chargeText((long) at - start);
      parts.add(text.substring(start, at));
      start = at + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }
}
