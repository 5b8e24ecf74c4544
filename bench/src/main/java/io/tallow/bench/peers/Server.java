package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import java.io.IOException;

/** A running database server. Closing it stops it. */
interface Server extends AutoCloseable {
  /** Sends line protocol, and returns when it is acknowledged. */
  void write(LineBuffer lines) throws IOException;

  /** Returns when queries see every acknowledged row. */
  void awaitVisible() throws IOException;

  /** The processor time that its processes have used. */
  double cpuSeconds() throws IOException;

  @Override
  void close() throws IOException;
}
