package io.tallow.model;

import io.tallow.model.version.Since;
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

  /** New columns and rows are no conflict, since collectors add them all the time. */
  public void requireStill(@Nullable TableSchema now) {
    boolean holds =
        now == null ? id == 0 : now.id() == id && now.holds(version, Reliance.WRITE, null);
    if (!holds) {
      throw conflict(
          "\"" + name + "\" was " + (id == 0 ? "made" : "changed") + " by another client");
    }
  }

  public static TallowException conflict(String cause) {
    return new TallowException(
        ErrorCode.CONFLICT, "could not serialize access: " + cause + "; run the transaction again");
  }
}
