package io.tallow.disk.io;

import java.io.IOException;

/** Stored bytes are not what was written. */
public final class DamageException extends IOException {
  private static final long serialVersionUID = 1;

  public DamageException(String message) {
    super(message);
  }
}
