package io.tallow.wire;

/** A call that got no reply. */
public final class CallFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What is known of the request's fate. */
  public enum Kind {
    /** Nothing listens at the address, so the process is gone. The request was not delivered. */
    REFUSED,
    /** There was no connection, or no room to queue. The request was not delivered. */
    UNSENT,
    /** The connection broke. The request may have been delivered. */
    LOST,
    /** The request may have been delivered, or may still be. */
    TIMED_OUT
  }

  private final Kind kind;

  public CallFailure(Kind kind, Address to) {
    super("call to " + to + " failed: " + kind, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  public boolean mayBeDelivered() {
    return kind == Kind.LOST || kind == Kind.TIMED_OUT;
  }
}
