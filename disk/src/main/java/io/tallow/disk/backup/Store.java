package io.tallow.disk.backup;

import java.io.IOException;
import java.util.List;

/** The files under one place. Names have slashes between their parts. Every call may block. */
interface Store {
  /** The place cannot be reached, or is too busy. A later try may succeed. */
  final class AwayException extends IOException {
    private static final long serialVersionUID = 1;

    AwayException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** A prefix in a bucket always does. */
  default boolean exists() {
    return true;
  }

  /** Makes the place if it is missing. */
  void create() throws IOException;

  /** Lets no other user read it, where that is up to the writer. */
  void keepPrivate() throws IOException;

  /** The names directly in a folder, or at the top for the empty name. */
  List<String> list(String folder) throws IOException;

  /** False for a folder too. */
  boolean isEmptyFile(String name) throws IOException;

  byte[] read(String file, Parcel through) throws IOException;

  /** Gives fewer bytes if the file ends sooner. */
  byte[] read(String file, int offset, int length, Parcel through) throws IOException;

  default byte[] read(String file) throws IOException {
    return read(file, new Parcel());
  }

  /** The file appears whole or not at all, and is durable on return. */
  void write(String file, Parcel contents) throws IOException;

  default void write(String file, byte[] bytes) throws IOException {
    write(file, Parcel.of(bytes));
  }

  /** Like {@link #write}, but of several that try, one writes the file and the others leave it. */
  default void writeIfAbsent(String file, byte[] bytes) throws IOException {
    new FirstWrite(this, file).propose(bytes);
  }

  /**
   * Writes what a {@link FirstWrite} has agreed. A node of 0.5.1 does not vote, so the write is
   * conditional where the store can do that.
   */
  void writeAgreed(String file, byte[] bytes) throws IOException;

  void deleteFile(String file) throws IOException;

  void deleteFolder(String folder) throws IOException;
}
