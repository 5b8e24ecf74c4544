package io.tallow.bench.peers;

import io.tallow.client.Reply;
import java.io.IOException;

/** A server that answers InfluxQL. */
interface InfluxQlServer extends Server {
  /** Asks as Grafana does, for times in milliseconds. */
  Reply influxQl(String statement) throws IOException;
}
