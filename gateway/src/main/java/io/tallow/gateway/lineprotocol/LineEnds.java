package io.tallow.gateway.lineprotocol;

/** Cuts a file where the parser would, for a client that sends it in parts. */
public final class LineEnds {
  /**
   * In place of a line's end, if it has a string of several lines whose last quote follows {@code
   * name=}. That quote may as well open a later line's string, after this one was cut off. {@link
   * #endOfDoubt} finds how far that doubt reaches.
   */
  public static final int UNKNOWN = -2;

  public static final String WHY_UNKNOWN =
      "its string was cut off, or else spans lines and ends like a field's name=, which only INSERT"
          + " can send";

  private final Body body;
  private final TextScanner text;

  public LineEnds(Body body) {
    this.body = body;
    text = new TextScanner(body);
  }

  /**
   * Finds the CR or LF that ends the line or comment which begins at {@code start}, or else gives
   * the body's length or {@link #UNKNOWN}.
   */
  public int find(int start) {
    int first = skipSpaces(start);
    return body.bytes()[first] == '#'
        ? text.nextLineBreak(first, body.length())
        : text.endOfLine(first, true);
  }

  /** For a line whose end is {@link #UNKNOWN}, finds the end of all that the parser refuses. */
  public int endOfDoubt(int start) {
    return new Readings(body, text, true).endOfDoubt(start);
  }

  public int skipByteOrderMark(int start) {
    return text.skipByteOrderMark(start);
  }

  private int skipSpaces(int start) {
    int first = start;
    while (body.bytes()[first] == ' ') {
      first++;
    }
    return first;
  }
}
