package io.tallow.model;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.TableChange.Kind;
import io.tallow.model.version.Since;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a block's client found under a name.
 *
 * @param id 0 if there was no table or view
 */
@Since(5)
public record SeenTable(String name, long id, long version) {
  public static SeenTable of(String name, @Nullable TableSchema table) {
    return table == null
        ? new SeenTable(name, 0, 0)
        : new SeenTable(name, table.id(), table.version());
  }

  /**
   * New columns and rows are no conflict, since collectors add them all the time. Nor are the
   * database's limits, which judge each statement as it runs.
   */
  public void requireStill(@Nullable TableSchema now) {
    boolean holds =
        now == null
            ? id == 0
            : now.id() == id
                && (now.holds(version, Reliance.WRITE, null)
                    || hasChangedOnlyBy(
                        now,
                        kind -> kind == Kind.LIMITS || Reliance.WRITE.survives(List.of(kind))));
    if (!holds) {
      throw conflict(
          "\"" + name + "\" was " + (id == 0 ? "made" : "changed") + " by another client");
    }
  }

  /** False too if the table no longer records all its changes since it was seen. */
  public boolean hasChangedOnlyBy(TableSchema now, Predicate<Kind> isHarmless) {
    List<TableChange> changes = requireNonNullElse(now.changes(), List.of());
    long steps = now.version() - version;
    return steps >= 0
        && steps <= changes.size()
        && changes.stream()
            .limit(steps)
            .flatMap(change -> change.kinds().stream())
            .allMatch(isHarmless);
  }

  public static TallowException conflict(String cause) {
    return new TallowException(
        ErrorCode.CONFLICT, "could not serialize access: " + cause + "; run the transaction again");
  }
}
