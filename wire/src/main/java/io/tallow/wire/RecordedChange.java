package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry in the history of who changed what.
 *
 * @param databaseId 0 for a change to tokens, and for a database that did not exist yet
 * @param procedureId 0 if the change needed no procedure
 * @param error null unless the procedure has failed
 * @param withheld whether a token for one database may not read the statements
 */
@Since(5)
public record RecordedChange(
    long atNanos,
    long databaseId,
    @Nullable String database,
    @Nullable String token,
    String type,
    String target,
    List<String> statements,
    long procedureId,
    @Nullable String error,
    boolean withheld) {
  /**
   * Entries, the oldest first.
   *
   * @param running the procedures among theirs that have not ended
   */
  @Since(5)
  public record Listing(List<RecordedChange> changes, List<Long> running) {}

  public RecordedChange failedWith(String message) {
    return new RecordedChange(
        atNanos,
        databaseId,
        database,
        token,
        type,
        target,
        statements,
        procedureId,
        message,
        withheld);
  }
}
