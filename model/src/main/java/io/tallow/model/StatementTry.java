package io.tallow.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One run of a statement that writes rows under an idempotency key.
 *
 * @param id random, and new for each run
 * @param outcome its command tag or its error, once it has ended
 */
public record StatementTry(long id, Phase phase, String outcome) {
  private static final int LONGEST_OUTCOME = 200;
  private static final Pattern INSERTED = Pattern.compile("INSERT 0 (\\d+)");

  public enum Phase {
    BEGUN,
    SUCCEEDED,
    /** It failed, and may have stored some rows. */
    FAILED,
    /** It failed and stored nothing, so another try may have the key. */
    HARMLESS
  }

  public static StatementTry begun(long id) {
    return new StatementTry(id, Phase.BEGUN, "");
  }

  /** The end of an error is kept, since that says how many rows were stored. */
  public StatementTry ended(Phase end, String text) {
    int excess = text.length() - LONGEST_OUTCOME;
    return new StatementTry(
        id,
        end,
        excess > 0 ? "..." + text.substring(text.offsetByCodePoints(excess - 1, 1)) : text);
  }

  /** Whether this replaces what is known under its key. Reports may come late, and twice. */
  public boolean replaces(StatementTry known) {
    return switch (known.phase) {
      case BEGUN -> phase == Phase.SUCCEEDED || (id == known.id && phase != Phase.BEGUN);
      case SUCCEEDED -> false;
      case FAILED -> phase == Phase.SUCCEEDED;
      case HARMLESS -> id != known.id;
    };
  }

  /** How many rows it reported. Throws what a repeat must be told if that is not known. */
  public long insertedRows() {
    Matcher tag = INSERTED.matcher(outcome);
    if (phase != Phase.SUCCEEDED || !tag.matches()) {
      throw refusalOfRepeat();
    }
    return Long.parseLong(tag.group(1));
  }

  /** The error for a later try that can neither run nor share this one's outcome. */
  public TallowException refusalOfRepeat() {
    String first =
        "this statement was not run again, since its first try under this Idempotency-Key ";
    return new TallowException(
        ErrorCode.OUTCOME_UNKNOWN,
        switch (phase) {
          case SUCCEEDED ->
              "this statement was not run, since its text has succeeded under this Idempotency-Key, perhaps with another db";
          case FAILED -> first + "failed and may have stored rows: " + outcome;
          case BEGUN, HARMLESS ->
              first + "may have stored rows, and is still running or has lost its gateway";
        });
  }
}
