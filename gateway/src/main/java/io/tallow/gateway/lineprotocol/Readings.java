package io.tallow.gateway.lineprotocol;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Follows every way to read a body after a string that may be whole or cut off. Once all readings
 * begin a line at one place, they agree on what follows, and only the lines before it are in doubt.
 */
final class Readings {
  /** Where a reading stands: at the start of a line, or among its fields after a string. */
  private record Place(int position, boolean inFields) {}

  private final byte[] bytes;
  private final int length;
  private final TextScanner text;
  private final boolean stopAtReturn;

  /** Readings that meet are followed once, so the time is linear. */
  private final NavigableSet<Place> places =
      new TreeSet<>(Comparator.comparingInt(Place::position).thenComparing(Place::inFields));

  Readings(Body body, TextScanner text, boolean stopAtReturn) {
    bytes = body.bytes();
    length = body.length();
    this.text = text;
    this.stopAtReturn = stopAtReturn;
  }

  /** Finds the end of the last line in doubt, if the first begins at {@code start}. */
  int endOfDoubt(int start) {
    advance(new Place(start, false));
    while (places.size() > 1 || places.getFirst().inFields()) {
      advance(places.removeFirst());
    }
    return places.removeFirst().position() - 1;
  }

  private void advance(Place from) {
    int position = from.position();
    if (!from.inFields()) {
      while (bytes[position] == ' ') {
        position++;
      }
      if (bytes[position] == '#') {
        endLineAt(
            stopAtReturn ? text.nextLineBreak(position, length) : text.endOfComment(position));
        return;
      }
    }
    int stop = text.nextStringOrEnd(position, from.inFields(), stopAtReturn);
    if (bytes[stop] != '"') {
      endLineAt(stop);
      return;
    }
    int quote = text.closingQuote(stop + 1);
    if (quote < 0) {
      places.add(new Place(stop + 1, true));
    }
    if (quote != -1) {
      places.add(new Place(text.nextQuote(stop + 1) + 1, true));
    }
  }

  private void endLineAt(int end) {
    places.add(new Place(end + 1, false));
  }
}
