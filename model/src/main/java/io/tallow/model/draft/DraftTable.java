package io.tallow.model.draft;

import io.tallow.model.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table or a view that a block has touched: what it was before, and what it is now. */
public final class DraftTable {
  private final @Nullable TableSchema origin;
  final List<CarriedRows> rows = new ArrayList<>();
  TableSchema schema;
  int regions;
  boolean dropped;
  boolean truncated;
  boolean purged;
  boolean needsAnchor;
  boolean takesTurn;
  @Nullable String staged;
  @Nullable List<Long> writeCounts;

  DraftTable(@Nullable TableSchema origin, TableSchema schema) {
    this.origin = origin;
    this.schema = schema;
  }

  /** Its committed version, or null if the block made it. */
  public @Nullable TableSchema origin() {
    return origin;
  }

  /** Its definition, under the committed version. One that the block made has a negative id. */
  public TableSchema schema() {
    return schema;
  }

  /** How many regions a new table asks for, or 0 for the default. */
  public int regions() {
    return regions;
  }

  public boolean isDropped() {
    return dropped;
  }

  public boolean isTruncated() {
    return truncated;
  }

  /** Whether nothing of its committed rows is to be kept for UNDROP. */
  public boolean isPurged() {
    return purged;
  }

  /** Whether it has none of the rows that others see. */
  public boolean startsEmpty() {
    return origin == null || truncated;
  }

  /** Whether it is a view that may have changed while all the tables below it stayed the same. */
  public boolean needsAnchor() {
    return needsAnchor;
  }

  /** Whether the block has the table's turn, as a write to a serial or a unique column must. */
  public boolean takesTurn() {
    return takesTurn;
  }

  /** The name of the staged table that has its rows, if it started empty and has got some. */
  public @Nullable String staged() {
    return staged;
  }

  /** What the block merges into its committed rows. */
  public List<CarriedRows> rows() {
    return rows;
  }

  /** What its regions must still report at the commit, if the block has checked its stored rows. */
  public @Nullable List<Long> writeCounts() {
    return writeCounts;
  }

  void forgetRows(boolean purge) {
    // The counts stand in for the comparison of the rows that the block had locked or changed.
    if (!truncated && !NetRows.hasCorrection(this)) {
      writeCounts = null;
    }
    purged |= purge;
    rows.clear();
    staged = null;
  }
}
