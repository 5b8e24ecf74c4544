package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.SpentKeys;
import io.tallow.model.ErrorCode;
import io.tallow.procedure.Result;
import io.tallow.wire.Token;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency key of a statement that runs as a procedure. It is scoped by database, so that
 * one tenant can neither see nor pre-empt another's outcome.
 *
 * <p>One text can run as a correction or as a block, depending on its table at the time. The ledger
 * has a spelling of the key for each, but the key is spent only once.
 *
 * @param databaseId the only database that the client may reach, or 0
 */
record ProcedureKey(Workspace workspace, String database, long databaseId, String text) {
  ProcedureKey {
    CatalogLimits.checkCount(
        "characters in an idempotency key", text.length(), CatalogLimits.NAME_LENGTH);
  }

  String ofSchemaChange() {
    return database.length() + ":" + database + text;
  }

  String ofCorrection() {
    return "rows " + databaseId + " " + ofSchemaChange();
  }

  @Nullable Long schemaChange() {
    return workspace.ledger().idOf(ofSchemaChange());
  }

  /** The latest correction under the key, unless it is void. */
  @Nullable Long correction() {
    return hasVoidCorrection() ? null : workspace.ledger().idOf(ofCorrection());
  }

  /** A void one left no trace, and failed for a reason that passes. */
  private boolean hasVoidCorrection() {
    Long id = workspace.ledger().idOf(ofCorrection());
    Result result = id == null ? null : workspace.ledger().result(id);
    return result != null
        && result.failure() != null
        && ErrorCode.valueOf(result.failure().code()).isTemporary();
  }

  /** Whether a procedure acted within an earlier database of the present one's name. */
  boolean isInherited(long procedure) {
    return workspace.state().catalog().findDatabase(database) != null
        && procedure < Tenancies.lastDrop(workspace.ledger(), database);
  }

  /** Whether its client may also have used an earlier database of this name. */
  boolean outlivesDrops() {
    return databaseId == Token.ALL_DATABASES;
  }

  /** A void correction has spent the key too, but its statement may start again by either path. */
  void requireUnspent() {
    if (!hasVoidCorrection()) {
      workspace.state().spentKeys().requireUnused(asSpent());
    }
  }

  /** Has every repeat refused that no longer finds the procedure's result (S18). */
  void spend() {
    workspace.change(new Change.KeySpent(asSpent()));
  }

  private SpentKeys.Key asSpent() {
    return SpentKeys.Key.of(database, databaseId + " " + ofSchemaChange());
  }
}
