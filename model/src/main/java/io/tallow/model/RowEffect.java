package io.tallow.model;

import io.tallow.model.version.Since;

/** What a block says about the rows with some keys. */
@Since(5)
public enum RowEffect {
  /** They are written, and a NULL leaves a field as it was. */
  MERGE,
  /** They are written, and a NULL takes a field's value away. */
  ASSIGN,
  REMOVE,
  /** They were committed with just these values when the block first changed them. */
  COMMITTED,
  /** No rows with these keys were committed then. */
  NOT_COMMITTED,
  /** A statement went by these values, which it saw with the block's earlier changes. */
  READ,
  /** A statement found no such rows. */
  READ_AS_ABSENT,
  /**
   * In place of rows, it has the conditions of deletes that reach the expired buckets of rollups.
   */
  REMOVE_EXPIRED
}
