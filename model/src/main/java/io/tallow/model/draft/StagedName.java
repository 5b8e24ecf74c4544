package io.tallow.model.draft;

import io.tallow.model.TableSchema;

/**
 * The names of staged tables. Such a table takes an open block's rows through the ordinary write
 * path, and gets its real name when the block commits. Statements, listings and backups pass over
 * it.
 */
public final class StagedName {
  private static final String PREFIX = TableSchema.STAGED_PREFIX;

  private StagedName() {}

  public static String of(String unique) {
    return PREFIX + unique;
  }

  public static boolean is(String name) {
    return name.startsWith(PREFIX);
  }
}
