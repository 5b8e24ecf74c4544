package io.tallow.gateway.lineprotocol;

/** Cuts a file where the parser would, for a client that sends it in parts. */
public final class LineEnds {
  private final Body body;
  private final TextScanner text;

  public LineEnds(Body body) {
    this.body = body;
    text = new TextScanner(body);
  }

  /**
   * Finds the CR or LF that ends the line or comment which begins at {@code start}, or else gives
   * the body's length.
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
