package io.tallow.procedure;

/** A named lock that a procedure needs from its first step to its last. */
public record Lock(String name, boolean exclusive) {
  public static Lock shared(String name) {
    return new Lock(name, false);
  }

  public static Lock exclusive(String name) {
    return new Lock(name, true);
  }
}
