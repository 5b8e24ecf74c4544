package io.tallow.wire.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's files, by relative paths with slashes. Every method blocks and is safe on any thread.
 *
 * <p>Power loss may undo any write before its file's {@link File#sync}, and any creation, rename,
 * link or deletion before its folder's {@link #syncFolder}.
 */
public interface Volume {
  /** An open file. Reads and writes move all of the buffer's remaining bytes. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Fills the buffer, or throws {@code EOFException}. */
    void read(long position, ByteBuffer into) throws IOException;

    void write(long position, ByteBuffer from) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;
  }

  /** Creates an empty file, replacing any other. Missing folders are made, durably. */
  File create(String path) throws IOException;

  /** Opens a file for reading and writing, or throws {@code NoSuchFileException}. */
  File open(String path) throws IOException;

  /**
   * Returns a value that is equal for as long as the path leads to the same file, if that is kept
   * open. Throws {@code NoSuchFileException}.
   */
  Object identity(String path) throws IOException;

  /** Returns the sorted names in a folder, or none if it is missing. The root is "". */
  List<String> list(String folder) throws IOException;

  /** Atomically renames a file, replacing any other. Missing folders are made, durably. */
  void rename(String from, String to) throws IOException;

  /** Gives a file a second path, unless that exists. Missing folders are made, durably. */
  void link(String existing, String added) throws IOException;

  /** Deletes a file or a whole folder, if it exists. */
  void delete(String path) throws IOException;

  void syncFolder(String folder) throws IOException;

  long freeBytes() throws IOException;
}
