package io.tallow.procedure;

/** How a procedure is abandoned at one of its steps. */
public sealed interface Undo<P> {
  /** Nothing has been changed yet. */
  record Nothing<P>() implements Undo<P> {}

  /** The procedure goes on at a step that reverts what it has done. */
  record From<P>(P step) implements Undo<P> {}

  /** The procedure is past its commit point and can only roll forward. */
  record Impossible<P>() implements Undo<P> {}
}
