package io.tallow.sql.api;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * A temporary file for rows that a statement cannot hold in memory. It is used on the session's
 * thread. Only reads may overlap. It is deleted when it is closed, or else when its statement is.
 */
public interface SpillFile {
  /** Gives the position at which the bytes start. Fails if the disk has no room for them. */
  CompletableFuture<Long> append(ByteBuffer bytes);

  CompletableFuture<ByteBuffer> read(long position, int length);

  void close();
}
