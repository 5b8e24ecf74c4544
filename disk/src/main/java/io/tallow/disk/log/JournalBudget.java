package io.tallow.disk.log;

import io.tallow.wire.LogPressure;
import java.util.List;

/**
 * Which of the journal's files are more than it should keep. Each component is a file number.
 *
 * <p>All logs share the files, so one unflushed row of a quiet log keeps a whole file, and only the
 * disk node can see that. It counts the bytes of the needed files from the newest backwards, and
 * presses the writers that have entries beyond a budget. A writer that keeps no old file is left
 * alone, so a log that cannot be trimmed holds no other writer back.
 *
 * <p>The budgets are multiples of the free room. That room shrinks as any journal grows, so they
 * also bound several nodes on one file system.
 */
record JournalBudget(long oldBefore, long urgentBefore, long overLimitBefore) {
  static final JournalBudget AMPLE = new JournalBudget(0, 0, 0);

  /** With any room, so many files are enough. They hold a flush age of about 7 MB/s. */
  private static final int USUAL_FILES = 24;

  /** A writer must be able to fill one file while the one before is flushed. */
  private static final int LEAST_FILES = 2;

  /** Takes the files in the order of their numbers, and the bytes that logs could still take. */
  static JournalBudget of(List<JournalFile> needed, long fileBytes, long room) {
    long urgent = Math.max(room / 8, LEAST_FILES * fileBytes);
    long limit = 2 * Math.clamp(room, LEAST_FILES * fileBytes, Long.MAX_VALUE / 2);
    return new JournalBudget(
        firstWithin(needed, Math.min(urgent, USUAL_FILES * fileBytes)),
        firstWithin(needed, urgent),
        firstWithin(needed, limit));
  }

  /** The newest file is always within a budget, however large one entry has made it. */
  private static long firstWithin(List<JournalFile> files, long budget) {
    long newer = 0;
    for (JournalFile file : files.reversed()) {
      if (newer >= budget) {
        return file.number() + 1;
      }
      newer += file.bytes();
    }
    return 0;
  }

  LogPressure pressureOn(LogCopy log) {
    return oldBefore == 0
        ? LogPressure.NONE
        : new LogPressure(
            log.endInFilesBefore(oldBefore),
            log.endInFilesBefore(urgentBefore),
            log.endInFilesBefore(overLimitBefore) > 0);
  }
}
