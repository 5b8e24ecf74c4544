package io.tallow.wire;

/** The job of a node. */
public enum Role {
  COORDINATOR,
  STORAGE,
  DISK,
  GATEWAY
}
