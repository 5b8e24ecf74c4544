package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Table;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.SplittableRandom;

/**
 * One walk of a backup over all tables. Rows can move from a table that it has yet to copy into one
 * that it has copied. They are missed only if their first table then loses them, so a pass holds
 * every row from before it if none of its tables has lost anything. Otherwise another follows.
 *
 * @param number from 1
 * @param catchUps the job's, while it walks
 * @param idBound tables with lower ids were there when it began
 * @param versions a hash that changes when one of those goes, or changes other than by growing
 */
record BackupPass(int number, int catchUps, long idBound, long versions) {
  private static final int MOST = 16;

  static BackupPass next(Context context, Backup.Job job) {
    int made = job.pass() == null ? 0 : job.pass().number();
    if (made == MOST) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          ("tables were dropped, truncated or altered during each of %d passes over them, so rows may"
                  + " have moved past the backup; pause those changes, or back up fewer databases at once")
              .formatted(MOST));
    }
    long idBound = context.state().nextId();
    return new BackupPass(made + 1, job.catchUps(), idBound, versions(context, job, idBound));
  }

  boolean visits(Backup.Job job, Table table) {
    return job.catchUps() == catchUps && table.id() < idBound;
  }

  boolean holds(Context context, Backup.Job job) {
    return versions == versions(context, job, idBound);
  }

  static long hash(Table table, long version) {
    return new SplittableRandom((table.id() << Integer.SIZE) + version).nextLong();
  }

  private static long versions(Context context, Backup.Job job, long idBound) {
    return job.tables(context)
        .filter(table -> table.id() < idBound && !table.schema().isView())
        .mapToLong(table -> hash(table, table.schema().additiveSince()))
        .sum();
  }
}
