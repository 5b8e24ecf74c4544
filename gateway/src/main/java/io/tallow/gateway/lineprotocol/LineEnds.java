package io.tallow.gateway.lineprotocol;

/** Cuts a file where the parser would, for a client that sends it in parts. */
public final class LineEnds {
  /**
   * In place of a line's end, if it has a string of several lines whose last quote follows {@code
   * name=}. That quote may as well open a later line's string, after this one was cut off. Nothing
   * then tells text from lines in the rest of the body.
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
    int first = start;
    while (body.bytes()[first] == ' ') {
      first++;
    }
    return body.bytes()[first] == '#'
        ? text.nextLineBreak(first, body.length())
        : text.endOfLine(first, true);
  }
}
