package io.tallow.storage.heir;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One region's log on four disks, its owner, and one query that the heir answers. The first segment
 * is on disks 0 to 2, and a roll opens one on disks 1 to 3. Each message is one atomic step, and
 * any may never be sent. A disk that has restarted is one that never answers again.
 */
final class HedgedReadModel implements Cloneable {
  /** When the heir answers, having heard two disks. It shows the longer copy. */
  enum Rule {
    ALWAYS,
    IF_BOTH_HOLD_IT,
    IF_KNOWN_ACKNOWLEDGED,
    /** The same, but from the segment of its last briefing, without asking the coordinator. */
    IF_KNOWN_ACKNOWLEDGED_UNCONFIRMED
  }

  enum Flaw {
    MISSES_AN_ACKNOWLEDGED_WRITE,
    SHOWS_A_WRITE_THAT_IS_LOST,
    SHOWS_A_WRITE_THAT_THE_OWNER_THEN_HIDES
  }

  private static final int DISKS = 4;
  private static final int NOT_YET = -1;

  private int appended;
  private int acknowledged;
  private int[] synced = new int[DISKS];

  /** How far each disk has heard that the log is acknowledged. */
  private int[] told = new int[DISKS];

  private int rollsAt = NOT_YET;
  private boolean rolled;
  private boolean writerKnowsOfRoll;
  private boolean revoked;
  private int fenced;

  private int mustShow = NOT_YET;
  private int querySegment = NOT_YET;
  private int firstDisk = NOT_YET;
  private int firstEnd;
  private int firstTold;
  private int shown = NOT_YET;

  void forEachNext(Rule rule, int entries, Consumer<HedgedReadModel> next, Consumer<Flaw> flaws) {
    write(entries, next);
    roll(next);
    failOver(next, flaws);
    query(rule, next, flaws);
    if (shown > acknowledged && !revoked) {
      flaws.accept(Flaw.SHOWS_A_WRITE_THAT_THE_OWNER_THEN_HIDES);
    }
  }

  private void write(int entries, Consumer<HedgedReadModel> next) {
    step(appended < entries, next, s -> s.appended++);
    for (int each = 0; each < DISKS; each++) {
      int disk = each;
      boolean isFed =
          (disk == 0 ? !writerKnowsOfRoll : disk < 3 || rollsAt != NOT_YET) && !isFenced(disk);
      step(isFed && synced[disk] < appended, next, s -> s.synced[disk]++);
      step(isFed && told[disk] < acknowledged, next, s -> s.told[disk] = acknowledged);
    }
    boolean inOld = writerKnowsOfRoll || holders(0, acknowledged + 1) >= 2;
    boolean inNew = rollsAt == NOT_YET || holders(1, acknowledged + 1) >= 2;
    step(inOld && inNew, next, s -> s.acknowledged++);
  }

  /** S11: the new segment begins at the first entry that is not acknowledged. */
  private void roll(Consumer<HedgedReadModel> next) {
    step(rollsAt == NOT_YET, next, s -> s.rollsAt = s.synced[3] = acknowledged);
    step(rollsAt != NOT_YET && !rolled && !revoked, next, s -> s.rolled = true);
    step(rolled && !writerKnowsOfRoll, next, s -> s.writerKnowsOfRoll = true);
  }

  /** S12: any two fenced disks of the open segment may give its length. */
  private void failOver(Consumer<HedgedReadModel> next, Consumer<Flaw> flaws) {
    step(!revoked, next, s -> s.revoked = true);
    int segment = rolled ? 1 : 0;
    for (int each = segment; each < segment + 3; each++) {
      int disk = each;
      step(revoked && !isFenced(disk), next, s -> s.fenced |= 1 << disk);
      for (int other = segment; other < disk; other++) {
        int sealed = Math.max(firstEntryOf(segment), Math.max(synced[disk], synced[other]));
        if (isFenced(disk) && isFenced(other) && sealed < Math.max(shown, acknowledged)) {
          flaws.accept(Flaw.SHOWS_A_WRITE_THAT_IS_LOST);
        }
      }
    }
  }

  private void query(Rule rule, Consumer<HedgedReadModel> next, Consumer<Flaw> flaws) {
    if (mustShow == NOT_YET) {
      step(true, next, s -> s.mustShow = acknowledged);
    } else if (querySegment == NOT_YET) {
      boolean asks = rule != Rule.IF_KNOWN_ACKNOWLEDGED_UNCONFIRMED;
      step(!asks || !revoked, next, s -> s.querySegment = asks && rolled ? 1 : 0);
    } else if (shown == NOT_YET) {
      for (int disk = querySegment; disk < querySegment + 3; disk++) {
        if (disk != firstDisk && !isFenced(disk)) {
          hear(disk, rule, next, flaws);
        }
      }
    }
  }

  private void hear(int disk, Rule rule, Consumer<HedgedReadModel> next, Consumer<Flaw> flaws) {
    int start = firstEntryOf(querySegment);
    int end = Math.max(start, synced[disk]);
    if (firstDisk == NOT_YET) {
      step(
          true,
          next,
          s -> {
            s.firstDisk = disk;
            s.firstEnd = end;
            s.firstTold = told[disk];
          });
      return;
    }
    int longer = Math.max(end, firstEnd);
    boolean answers =
        switch (rule) {
          case ALWAYS -> true;
          case IF_BOTH_HOLD_IT -> end == firstEnd;
          case IF_KNOWN_ACKNOWLEDGED, IF_KNOWN_ACKNOWLEDGED_UNCONFIRMED ->
              longer <= Math.max(start, Math.max(told[disk], firstTold));
        };
    if (answers && longer < mustShow) {
      flaws.accept(Flaw.MISSES_AN_ACKNOWLEDGED_WRITE);
    }
    step(answers, next, s -> s.shown = longer);
  }

  int shown() {
    return shown;
  }

  private int firstEntryOf(int segment) {
    return segment == 0 ? 0 : rollsAt;
  }

  private long holders(int segment, int end) {
    return Arrays.stream(synced, segment, segment + 3).filter(each -> each >= end).count();
  }

  private boolean isFenced(int disk) {
    return (fenced & 1 << disk) != 0;
  }

  private void step(
      boolean possible, Consumer<HedgedReadModel> next, Consumer<HedgedReadModel> change) {
    if (possible) {
      HedgedReadModel copy = clone();
      change.accept(copy);
      next.accept(copy);
    }
  }

  @Override
  public HedgedReadModel clone() {
    try {
      var copy = (HedgedReadModel) super.clone();
      copy.synced = synced.clone();
      copy.told = told.clone();
      return copy;
    } catch (CloneNotSupportedException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** The whole state, for at most 5 entries. */
  long code() {
    long code = fenced << 3 | (rolled ? 4 : 0) | (writerKnowsOfRoll ? 2 : 0) | (revoked ? 1 : 0);
    int[] numbers = {
      appended, acknowledged, rollsAt, mustShow, querySegment, firstDisk, firstEnd, firstTold, shown
    };
    for (int[] part : List.of(numbers, synced, told)) {
      for (int number : part) {
        code = code << 3 | (number + 1);
      }
    }
    return code;
  }
}
