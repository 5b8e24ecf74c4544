package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that reads stored rows in order to change them. */
public sealed interface Modification extends Statement {
  TableName table();

  /** Empty without RETURNING. */
  List<Body.Item> returning();

  /** Its command tag, without the number of rows. */
  String command();

  /** One {@code column = value} of SET. */
  record Assignment(Name column, Syntax value) {}

  /**
   * UPDATE, or with no assignments DELETE.
   *
   * @param others what FROM or USING names
   */
  record Update(
      List<Query.With> with,
      TableName table,
      @Nullable Name alias,
      List<Assignment> assignments,
      @Nullable From others,
      @Nullable Syntax where,
      List<Body.Item> returning)
      implements Modification {
    @Override
    public String command() {
      return assignments.isEmpty() ? "DELETE" : "UPDATE";
    }
  }

  /**
   * An INSERT that has RETURNING, or whose ON CONFLICT does more than merge rows.
   *
   * @param insert the statement without those clauses
   */
  record Upsert(
      TableName table,
      Name alias,
      Statement insert,
      @Nullable Conflict conflict,
      List<Body.Item> returning)
      implements Modification {
    @Override
    public String command() {
      return "INSERT 0";
    }
  }

  /** ON CONFLICT. With no assignments it is DO NOTHING. */
  record Conflict(
      List<Name> key,
      @Nullable Name constraint,
      List<Assignment> assignments,
      @Nullable Syntax where) {}
}
