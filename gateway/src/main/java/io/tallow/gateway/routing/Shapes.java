package io.tallow.gateway.routing;

/** Tells repeated statements without parsing them. */
final class Shapes {
  private static final int MOST_CHARACTERS = 2000;

  private Shapes() {}

  /** Texts that differ only in their numbers and quoted values have one shape. */
  static int of(String text) {
    int hash = 0;
    boolean quoted = false;
    boolean inName = false;
    for (int at = 0; at < Math.min(text.length(), MOST_CHARACTERS); at++) {
      char next = text.charAt(at);
      quoted ^= next == '\'';
      inName = Character.isLetter(next) || next == '_' || (inName && Character.isDigit(next));
      hash = quoted || (!inName && Character.isDigit(next)) ? hash : 31 * hash + next;
    }
    return hash;
  }
}
