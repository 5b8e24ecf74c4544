package io.tallow.sql.syntax;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.Arrays;
import java.util.List;

/** How the rows of a COPY are spelled. All its characters are ASCII. */
public record CopyFormat(
    Kind kind,
    Header header,
    char delimiter,
    String nullText,
    char quote,
    char escape,
    Columns forceQuote,
    Columns forceNull,
    Columns forceNotNull) {
  public enum Kind {
    TEXT,
    CSV,
    BINARY
  }

  public enum Header {
    NONE,
    PRESENT,
    MATCH
  }

  /** The columns that an option is for. */
  public record Columns(boolean all, List<Name> names) {
    public static final Columns NONE = new Columns(false, List.of());

    /** Says for each of the statement's columns whether it is among these. */
    public boolean[] among(List<String> columns) {
      boolean[] chosen = new boolean[columns.size()];
      Arrays.fill(chosen, all);
      for (Name name : names) {
        String found = name.find(columns, each -> each);
        if (found == null) {
          throw new TallowException(
              ErrorCode.UNKNOWN_COLUMN, "column " + name + " is not referenced by COPY");
        }
        chosen[columns.indexOf(found)] = true;
      }
      return chosen;
    }
  }
}
