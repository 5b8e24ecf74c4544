package io.tallow.wire;

import org.jspecify.annotations.Nullable;

/** Where a node listens for other nodes. */
public record Address(String host, int port) {
  @Override
  public String toString() {
    return host + ":" + port;
  }

  /** Every call looks its address up, and a record's own methods are slow until fully optimized. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address address && port == address.port && host.equals(address.host);
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }
}
