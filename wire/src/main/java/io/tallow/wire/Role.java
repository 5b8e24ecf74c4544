package io.tallow.wire;

import io.tallow.model.version.Since;

/** The job of a node. */
public enum Role {
  COORDINATOR,
  STORAGE,
  DISK,
  GATEWAY,
  @Since(5)
  ARBITER;
}
