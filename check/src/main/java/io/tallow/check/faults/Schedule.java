package io.tallow.check.faults;

import static io.tallow.check.faults.FaultKind.CUT_FROM_COORDINATORS;
import static io.tallow.check.faults.FaultKind.CUT_FROM_DISKS;
import static io.tallow.check.faults.FaultKind.CUT_FROM_GATEWAYS;
import static io.tallow.check.faults.FaultKind.CUT_FROM_OTHER_DISKS;
import static io.tallow.check.faults.FaultKind.CUT_FROM_OTHER_ROLES;
import static io.tallow.check.faults.FaultKind.EMPTY_DISK;
import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.OLD_DISK;
import static io.tallow.check.faults.FaultKind.PAUSE;
import static io.tallow.check.faults.Round.Target.ALL_COORDINATORS;
import static io.tallow.check.faults.Round.Target.BESIDE_LEADER;
import static io.tallow.check.faults.Round.Target.BUSIEST_STORAGE;
import static io.tallow.check.faults.Round.Target.COORDINATOR;
import static io.tallow.check.faults.Round.Target.DISK;
import static io.tallow.check.faults.Round.Target.GATEWAY;
import static io.tallow.check.faults.Round.Target.HOST;
import static io.tallow.check.faults.Round.Target.LEADER;
import static io.tallow.check.faults.Round.Target.STORAGE;

import io.tallow.check.faults.Round.Strike;
import io.tallow.check.faults.Round.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Draws rounds of faults from a seed: lone faults, random storms, and aimed combinations. */
public final class Schedule {
  private static final FaultKind[] CLEAN_KINDS =
      Stream.of(FaultKind.values()).filter(kind -> !kind.isGrey()).toArray(FaultKind[]::new);

  private final SplittableRandom random;

  private Schedule(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Rounds with at least this many faults in all, each of a kind that is possible here. */
  public static List<Round> draw(long seed, int faults, Predicate<FaultKind> possible) {
    var schedule = new Schedule(seed);
    var rounds = new ArrayList<Round>();
    int drawn = 0;
    while (drawn < faults) {
      List<Strike> strikes = schedule.nextStrikes();
      if (strikes.stream().map(Strike::kind).allMatch(possible)) {
        rounds.add(new Round(strikes));
        drawn += strikes.size();
      }
    }
    for (int grey = 0; grey < faults / 4; grey++) {
      List<Strike> strikes = schedule.greyStrikes();
      if (strikes.stream().map(Strike::kind).allMatch(possible)) {
        rounds.add(new Round(strikes));
      }
    }
    return rounds;
  }

  /** A host that is slow or half cut off, and sometimes a second fault while it is. */
  private List<Strike> greyStrikes() {
    FaultKind kind =
        oneOf(
            FaultKind.PARTIAL_CUT,
            FaultKind.PARTIAL_CUT,
            FaultKind.PARTIAL_CUT,
            FaultKind.SLOW_LINK,
            FaultKind.SLOW_PROCESS,
            FaultKind.SLOW_DISK);
    Strike grey =
        strike(kind, oneOf(HOST, HOST, Target.LEADER_HOST), 0, random.nextInt(5000, 12_000));
    return random.nextInt(3) == 0
        ? List.of(grey, strike(KILL, BUSIEST_STORAGE, random.nextInt(4000), 2000))
        : List.of(grey);
  }

  private List<Strike> nextStrikes() {
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 -> List.of(anyStrike(0));
      case 4, 5, 6 -> storm();
      default -> ambush();
    };
  }

  private List<Strike> storm() {
    var strikes = new ArrayList<Strike>();
    int count = random.nextInt(3, 7);
    while (strikes.size() < count) {
      Strike strike = anyStrike(random.nextInt(4000));
      if (!strike.kind().losesDisk()
          || strikes.stream().noneMatch(other -> other.kind().losesDisk())) {
        strikes.add(strike);
      }
    }
    return strikes;
  }

  /** Combinations at which a design like this one is most likely to break. */
  private List<Strike> ambush() {
    int later = random.nextInt(200, 1200);
    return switch (random.nextInt(8)) {
      // A deposed owner and a gateway with old routes, both unaware, can still reach the disks.
      case 0, 1 ->
          List.of(
              strike(CUT_FROM_COORDINATORS, GATEWAY, 0, 7000),
              strike(CUT_FROM_COORDINATORS, BUSIEST_STORAGE, random.nextInt(100), 7000));
      // The only disk that can hold the newest writes is lost together with their writer.
      case 2 ->
          List.of(
              strike(CUT_FROM_OTHER_DISKS, BUSIEST_STORAGE, 0, later + 2000),
              strike(KILL, BUSIEST_STORAGE, later, 1500),
              new Strike(EMPTY_DISK, DISK, 0, Duration.ofMillis(later), Duration.ofMillis(500)));
      // The leader dies in the middle of a failover.
      case 3 ->
          List.of(
              strike(oneOf(KILL, PAUSE), BUSIEST_STORAGE, 0, 4000),
              strike(KILL, LEADER, oneOf(random.nextInt(100), 2000 + random.nextInt(300)), 2000));
      // A replica forgets what it confirmed while another one was away.
      case 4 -> {
        Target role = oneOf(DISK, COORDINATOR);
        int first = random.nextInt(12);
        yield List.of(
            new Strike(KILL, role, first, Duration.ZERO, Duration.ofMillis(2000)),
            new Strike(KILL, role, first + 1, Duration.ofMillis(1800), Duration.ofMillis(6000)),
            new Strike(OLD_DISK, role, first + 2, Duration.ofMillis(1800), Duration.ofMillis(200)),
            strike(KILL, BUSIEST_STORAGE, 1800, 2000));
      }
      // The owner cannot even learn from the disks that it is deposed, and is still asked to read.
      case 5 ->
          List.of(
              strike(CUT_FROM_COORDINATORS, GATEWAY, 0, 7000),
              strike(CUT_FROM_COORDINATORS, BUSIEST_STORAGE, 0, 7000),
              strike(CUT_FROM_DISKS, BUSIEST_STORAGE, later, 6000));
      // One host fails in two ways: its leader is partly cut off, and must handle the rest's death.
      case 6 ->
          List.of(
              strike(
                  oneOf(CUT_FROM_GATEWAYS, CUT_FROM_DISKS, CUT_FROM_OTHER_ROLES), LEADER, 0, 4000),
              strike(oneOf(KILL, PAUSE), BESIDE_LEADER, later, 3000));
      // An owner dies while no coordinator can notice.
      default ->
          List.of(
              strike(KILL, ALL_COORDINATORS, 0, 2000), strike(KILL, BUSIEST_STORAGE, later, 2000));
    };
  }

  private Strike anyStrike(int delayMillis) {
    FaultKind kind = random.nextInt(4) == 0 ? oneOf(KILL, PAUSE) : oneOf(CLEAN_KINDS);
    Target target =
        switch (kind) {
          case CUT_FROM_COORDINATORS -> oneOf(BUSIEST_STORAGE, STORAGE, GATEWAY, LEADER, DISK);
          case CUT_FROM_DISKS, CUT_FROM_OTHER_DISKS -> oneOf(BUSIEST_STORAGE, STORAGE, LEADER);
          case CUT_FROM_GATEWAYS -> oneOf(BUSIEST_STORAGE, STORAGE, LEADER);
          case CUT_FROM_OTHER_ROLES -> LEADER;
          case EMPTY_DISK, OLD_DISK -> oneOf(DISK, DISK, LEADER, COORDINATOR, HOST, HOST, STORAGE);
          default ->
              oneOf(BUSIEST_STORAGE, STORAGE, DISK, LEADER, COORDINATOR, GATEWAY, HOST, HOST);
        };
    // Some end before any time-out fires, which makes a restart look like nothing happened.
    int length = random.nextInt(4) == 0 ? random.nextInt(1500) : random.nextInt(2000, 6000);
    return strike(kind, target, delayMillis, length);
  }

  private Strike strike(FaultKind kind, Target target, int delayMillis, int lengthMillis) {
    return new Strike(
        kind,
        target,
        random.nextInt(60),
        Duration.ofMillis(delayMillis),
        Duration.ofMillis(lengthMillis));
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
