package io.tallow.sql.syntax;

import java.util.List;

/** What a request does, as far as a client that may send it again must know. */
public enum StatementKind {
  /** It changes no row and no table, so it can be repeated freely. */
  QUERY,
  /** A schema change or a block. A repeat under the same key gets the first try's outcome. */
  DEFINITION,
  /** Anything else. A repeat may take effect twice. */
  OTHER;

  /** The kind of the statements of one text. */
  public static StatementKind of(List<Statement> statements) {
    if (statements.size() > 1) {
      return DEFINITION;
    }
    return switch (statements.getFirst()) {
      case Query _,
          Statement.LockingQuery _,
          Statement.Explain _,
          Statement.Show _,
          SessionCommand.ShowSetting _ ->
          QUERY;
      case Definition _ -> DEFINITION;
      case Modification _,
          Statement.Insert _,
          Statement.InsertQuery _,
          Statement.CopyIn _,
          Statement.CopyOut _,
          Statement.Upkeep _,
          SessionCommand _ ->
          OTHER;
    };
  }
}
