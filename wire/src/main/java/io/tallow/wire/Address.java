package io.tallow.wire;

/** Where a node listens for other nodes. */
public record Address(String host, int port) {
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
