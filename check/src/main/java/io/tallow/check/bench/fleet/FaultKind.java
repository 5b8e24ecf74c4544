package io.tallow.check.bench.fleet;

import java.util.Locale;

/** A fault to inject, written ACTION:TARGET. */
public record FaultKind(Action action, Target target) {
  public enum Action {
    /** SIGKILL, and a restart once the cluster serves again. */
    KILL,
    /** SIGSTOP, for longer than any time-out. */
    STALL,
    /** SIGSTOP for one second, which must cause no failover. */
    PAUSE,
    /** A planned move of one region. */
    MOVE
  }

  public enum Target {
    /** The storage node with the most regions. */
    STORAGE,
    DISK,
    GATEWAY,
    /** The coordinators' leader. */
    COORDINATOR,
    /** Every node on one host. */
    HOST
  }

  static FaultKind parse(String text) {
    String[] parts = text.toUpperCase(Locale.ROOT).split(":", 2);
    try {
      Target target = parts.length == 1 ? Target.STORAGE : Target.valueOf(parts[1]);
      return new FaultKind(Action.valueOf(parts[0]), target);
    } catch (IllegalArgumentException unknown) {
      throw new IllegalArgumentException(
          "give move, or kill, stall or pause and then :storage, :disk, :gateway, :coordinator or"
              + " :host",
          unknown);
    }
  }

  @Override
  public String toString() {
    return (action == Action.MOVE ? "move" : action + ":" + target).toLowerCase(Locale.ROOT);
  }
}
