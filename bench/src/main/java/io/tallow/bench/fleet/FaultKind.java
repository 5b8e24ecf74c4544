package io.tallow.bench.fleet;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A fault to inject, written ACTION:TARGET. */
public record FaultKind(Action action, Target target) {
  public enum Action {
    /** SIGKILL, and a restart once the cluster serves again. */
    KILL,
    /** SIGKILL, and a restart at once. */
    CRASH,
    /** SIGSTOP, for longer than any time-out. */
    STALL,
    /** SIGSTOP for a moment, which must cause no failover. */
    PAUSE,
    /** Five hosts stall 5 s apart, each back before the next. */
    SERIES,
    /** The target gets a seventh of its processor time. */
    STARVE,
    /** Each of the target's syncs takes 300 ms longer. */
    SLOW_DISK,
    /** A planned move of one region. */
    MOVE,
    /** A rolling restart of every node. */
    ROLL,
    /** Every node is stopped and started again, while the load goes on. */
    COLD_START,
    /** Every node stalls for 10 s. */
    FREEZE,
    /** Every process is killed, and all are started again at once. */
    BLACKOUT,
    /** Each host in turn is killed and started again, 12 s apart. */
    RESTARTS,
    /** A third of the hosts are cut from the others for 12 s. */
    SPLIT,
    /** Three times the farms write, and three times the queries are asked. */
    SURGE,
    /** One tenant asks heavy queries, many at a time. */
    HOG,
    /** The target's host is cut from a random set of the others, one way or both. */
    CUT,
    /** A round trip to the target's host takes 300 ms longer. */
    DELAY,
    /** A tenth of the packets between the target's host and the others are lost. */
    LOSS;

    boolean strikesLinks() {
      return this == CUT || this == DELAY || this == LOSS || this == SPLIT;
    }

    /** It needs no control of the nodes. */
    boolean isLoad() {
      return this == SURGE || this == HOG;
    }

    boolean strikesAll() {
      return switch (this) {
        case KILL, CRASH, STALL, PAUSE, STARVE, SLOW_DISK, CUT, DELAY, LOSS -> false;
        default -> true;
      };
    }
  }

  public enum Target {
    /** The storage node with the most regions. */
    STORAGE,
    DISK,
    GATEWAY,
    /** The coordinators' leader. */
    COORDINATOR,
    /** Every node on the host with the most regions. */
    HOST,
    /** Every node on the leader's host. */
    LEADER_HOST
  }

  static FaultKind parse(String text) {
    String[] parts = text.toUpperCase(Locale.ROOT).replace('-', '_').split(":", 2);
    try {
      Target target = parts.length == 1 ? Target.STORAGE : Target.valueOf(parts[1]);
      return new FaultKind(Action.valueOf(parts[0]), target);
    } catch (IllegalArgumentException unknown) {
      throw new IllegalArgumentException(
          "give one of %s, and after a colon one of %s"
              .formatted(labels(Action.values()), labels(Target.values())),
          unknown);
    }
  }

  @Override
  public String toString() {
    return label(action) + (action.strikesAll() ? "" : ":" + label(target));
  }

  private static String labels(Enum<?>[] choices) {
    return Stream.of(choices).map(FaultKind::label).collect(Collectors.joining(", "));
  }

  private static String label(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
