package io.tallow.wire;

import io.tallow.model.version.Since;

/** The job of a node. */
public enum Role {
  COORDINATOR,
  STORAGE,
  DISK,
  GATEWAY,
  @Since(Role.ARBITER_SINCE)
  ARBITER;

  public static final int ARBITER_SINCE = 5;
}
