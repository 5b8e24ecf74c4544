package io.tallow.transfer;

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
    String shown = value.length() > 60 ? value.substring(0, 60) + "..." : value;
    return "'" + shown.replaceAll("\\p{Cc}", "?") + "'";
  }
}
