package io.tallow.model;

import java.util.concurrent.CompletionException;

/** An expected failure, with a message for users. It crosses the network with its code. */
public final class TallowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message may quote a value of any length. */
  private static final int LONGEST_MESSAGE = 16 << 10;

  private final ErrorCode code;
  private final boolean withoutEffect;

  public TallowException(ErrorCode code, String message) {
    this(code, message, false);
  }

  private TallowException(ErrorCode code, String message, boolean withoutEffect) {
    super(Excerpts.of(message, LONGEST_MESSAGE), null, false, false);
    this.code = code;
    this.withoutEffect = withoutEffect;
  }

  /** Returns the coded error behind a future's failure. Any other failure is INTERNAL. */
  public static TallowException of(Throwable failure) {
    Throwable cause = unwrap(failure);
    return cause instanceof TallowException coded
        ? coded
        : new TallowException(ErrorCode.INTERNAL, cause.toString());
  }

  /** The error for a user who asks for a feature that is not on yet. */
  public static TallowException needsLaterVersion(String what) {
    return new TallowException(
        ErrorCode.NOT_SUPPORTED,
        what + " needs a later cluster version; run `tallow cluster version --turn-on` first");
  }

  /** Strips the wrappers that dependent futures put around a failure. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? unwrap(cause) : failure;
  }

  /** The same failure, of a change that surely was not made. No other node learns that. */
  public TallowException withoutEffect() {
    return new TallowException(code, getMessage(), true);
  }

  public boolean isWithoutEffect() {
    return withoutEffect;
  }

  public ErrorCode code() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
