package io.tallow.transfer;

import io.tallow.model.Excerpts;
import java.io.IOException;

/** A file that cannot be read or written as asked. The message says where, and what to do. */
final class TransferException extends IOException {
  private static final long serialVersionUID = 1;

  TransferException(String message) {
    super(message);
  }

  TransferException(String message, Throwable cause) {
    super(message, cause);
  }

  /** A value from a file, short and free of control characters, for a message. */
  static String quote(String value) {
    String shown = Excerpts.of(value, 60);
    return "'" + shown.replaceAll("\\p{Cc}", "?") + "'";
  }
}
