package io.tallow.model;

import io.tallow.model.version.Since;

/**
 * A lock that a client's connection holds or wants. Its name has a meaning only to gateways.
 *
 * @param exclusive false if other connections may share it
 */
@Since(5)
public record SessionLock(long databaseId, String name, boolean exclusive) {

  /** Each change of a connection's locks sends all of them through the coordinators' log. */
  public static final int MOST_OF_A_CONNECTION = 1000;

  public static TallowException lost() {
    return new TallowException(
        ErrorCode.CONFLICT,
        "this connection has lost its locks, since its gateway was out of reach; roll back, release them and take them again");
  }
}
