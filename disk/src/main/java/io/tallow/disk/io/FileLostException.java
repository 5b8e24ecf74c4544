package io.tallow.disk.io;

import java.io.IOException;

/** A file that the node has open was deleted, replaced or cut short behind its back. */
public final class FileLostException extends IOException {
  private static final long serialVersionUID = 1;

  public FileLostException(String path) {
    super(path + " was deleted, replaced or cut short while the node ran");
  }
}
