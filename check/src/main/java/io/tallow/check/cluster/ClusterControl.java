package io.tallow.check.cluster;

import io.tallow.client.ClusterFile;
import java.io.Closeable;
import java.io.IOException;

/** The processes of a cluster on this machine. */
public interface ClusterControl extends Closeable {
  /** The cluster as it is now: process ids change with every restart. */
  ClusterFile file() throws IOException;

  /** Sends a signal such as KILL, and does not wait for its effect. */
  void signal(String signal, String... names) throws IOException;

  /** Starts a node again, whether dead or alive. */
  void restart(String name) throws IOException;

  /** Kills every node at once, and returns when they are gone. */
  void blackOut() throws IOException;

  /** Starts the nodes that do not run. */
  void up() throws IOException;

  /** Runs {@code tallow cluster ARGUMENTS} on each of its folders, and returns what it printed. */
  String run(String... arguments) throws IOException;
}
