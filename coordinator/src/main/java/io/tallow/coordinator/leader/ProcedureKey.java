package io.tallow.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.procedures.Senders;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.SpentKeys;
import io.tallow.model.Database;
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
    return SpentKeys.textOf(database, text);
  }

  String ofCorrection() {
    return "rows " + databaseId + " " + ofSchemaChange();
  }

  @Nullable Long schemaChange() {
    return workspace.ledger().idOf(ofSchemaChange());
  }

  /** The latest schema change under a client's key, unless it is void. */
  @Nullable Long clientsSchemaChange() {
    return hasVoidBlock() ? null : schemaChange();
  }

  /** A void block came to its commit between two tries. The next try starts it afresh. */
  private boolean hasVoidBlock() {
    Long id = schemaChange();
    Result result = id == null ? null : workspace.ledger().result(id);
    return result != null && Senders.wasNotAwaited(result);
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

  /** A void procedure has spent the key too, but its statement may start again by either path. */
  void requireUnspent() {
    workspace.state().spentKeys().requireNotInherited(database, databaseId, ofSchemaChange());
    if (!isVoid()) {
      workspace.state().spentKeys().requireUnused(asSpent());
    }
  }

  /**
   * For a change that only adds. It spends no key, but its result may lie at another site.
   *
   * @param runsInNewDatabase whether a try in an earlier database of this name does not count
   */
  void requireNotRestored(boolean runsInNewDatabase) {
    SpentKeys keys = workspace.state().spentKeys();
    Database present = workspace.state().catalog().findDatabase(database);
    if (!runsInNewDatabase) {
      keys.requireNotInherited(database, Token.ALL_DATABASES, ofSchemaChange());
    } else if (present != null) {
      keys.requireNotInherited(database, present.id(), ofSchemaChange());
    }
  }

  /** The statement may have run by both paths, and only its later procedure counts. */
  private boolean isVoid() {
    long block = requireNonNullElse(schemaChange(), 0L);
    long correction = requireNonNullElse(workspace.ledger().idOf(ofCorrection()), 0L);
    return block > correction ? hasVoidBlock() : hasVoidCorrection();
  }

  /** Has every repeat refused that no longer finds the procedure's result (S18). */
  void spend() {
    workspace.change(new Change.KeySpent(asSpent()));
  }

  private SpentKeys.Key asSpent() {
    return SpentKeys.Key.of(database, databaseId, ofSchemaChange());
  }
}
