package io.tallow.check.faults;

import java.util.Locale;

/**
 * A member of a testbed.
 *
 * @param slot its number among all nodes, which decides its address
 */
public record Node(String name, Role role, String host, int slot) {
  public enum Role {
    COORDINATOR,
    ARBITER,
    DISK,
    STORAGE,
    GATEWAY;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
