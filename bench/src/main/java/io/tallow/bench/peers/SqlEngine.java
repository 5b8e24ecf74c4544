package io.tallow.bench.peers;

import io.tallow.client.Reply;
import java.io.IOException;

/** A server that speaks SQL. */
interface SqlEngine extends Server {
  Reply run(String sql) throws IOException;

  /** Does what its users would do between a bulk load and their queries. */
  default void endLoad() throws IOException {}
}
