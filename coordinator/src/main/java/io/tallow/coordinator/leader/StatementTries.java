package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.StatementKeys;
import io.tallow.model.ErrorCode;
import io.tallow.model.StatementTry;
import io.tallow.model.TallowException;
import io.tallow.procedure.Ledger;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.CoordinatorRequest;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives each idempotency key to one try at a statement, whichever gateways the tries reach. */
final class StatementTries {
  private static final int MOST_KEYS_OF_A_DATABASE = 10_000;
  private static final int MOST_KEYS = 60_000;

  /** Divided evenly, since enough busy databases use up all others. A key cannot be taken back. */
  private static final int ASSURED_KEYS = 10_000;

  private final Workspace workspace;
  private final StatementKeys keys;

  /** The latest tries that stored nothing. A key remembers only one, and requests can come late. */
  private final SequencedSet<Long> givenUp = new LinkedHashSet<>();

  StatementTries(Workspace workspace) {
    this.workspace = workspace;
    keys = workspace.state().statementKeys();
  }

  void start() {
    workspace
        .term()
        .every(
            workspace
                .config()
                .limits()
                .keepResults()
                .dividedBy(Ledger.GENERATIONS_KEPT)
                .plusMillis(1),
            () -> {
              if (keys.count() > 0) {
                workspace.change(new Change.StatementKeysAged());
              }
            });
  }

  CompletableFuture<StatementTry> note(CoordinatorRequest.NoteTry request) {
    Tenancies.requireSame(workspace.state().catalog(), request.database(), request.databaseId());
    StatementKeys.Key key = keyOf(request);
    StatementTry known = keys.find(key);
    boolean isLate = noteIfGivenUp(request.attempt());
    if (known != null && (isLate || !request.attempt().replaces(known))) {
      return workspace.answer(() -> known);
    }
    // Its write would be refused, and the next site would inherit the key as that of a failed try.
    if (request.attempt().phase() == StatementTry.Phase.BEGUN && workspace.state().isHandedOver()) {
      throw ArchiveState.handedOver();
    }
    if (known == null) {
      requireRoom(request);
    }
    workspace.change(new Change.StatementTried(key, request.attempt()));
    return workspace.answer(request::attempt);
  }

  /** Gives the try that may have stored rows under a key, without taking the key. */
  static @Nullable StatementTry earlier(ProcedureKey asked) {
    StatementKeys keys = asked.workspace().state().statementKeys();
    var key = new StatementKeys.Key(asked.database(), asked.text());
    if (asked.outlivesDrops() && mayHaveStored(keys.find(key.orphaned()))) {
      throw Tenancies.repeatAfterDrop();
    }
    StatementTry known = keys.find(key);
    return mayHaveStored(known) ? known : null;
  }

  private static boolean mayHaveStored(@Nullable StatementTry attempt) {
    return attempt != null && attempt.phase() != StatementTry.Phase.HARMLESS;
  }

  private StatementKeys.Key keyOf(CoordinatorRequest.NoteTry request) {
    var key = new StatementKeys.Key(request.database(), request.idempotencyKey());
    StatementTry orphan = request.databaseId() == 0 ? keys.find(key.orphaned()) : null;
    if (!mayHaveStored(orphan)) {
      return key;
    }
    if (request.attempt().phase() != StatementTry.Phase.BEGUN) {
      return key.orphaned();
    }
    requireDatabase(request);
    throw Tenancies.repeatAfterDrop();
  }

  private void requireDatabase(CoordinatorRequest.NoteTry request) {
    var _ = workspace.state().catalog().database(request.database());
  }

  /** Says whether this is the beginning of a try that has already given up. */
  private boolean noteIfGivenUp(StatementTry attempt) {
    if (attempt.phase() == StatementTry.Phase.HARMLESS
        && givenUp.add(attempt.id())
        && givenUp.size() > MOST_KEYS) {
      givenUp.removeFirst();
    }
    return attempt.phase() == StatementTry.Phase.BEGUN && givenUp.contains(attempt.id());
  }

  private void requireRoom(CoordinatorRequest.NoteTry request) {
    // Only databases that exist have room, which bounds the names too.
    requireDatabase(request);
    CatalogLimits.checkCount(
        "characters in an idempotency key",
        request.idempotencyKey().length(),
        CatalogLimits.NAME_LENGTH);

    // None may hold more than is left free, so that a newcomer finds room.
    // Each drop would renew the assurance, so it ends once orphans alone fill the room.
    int assured =
        keys.countOfOrphans() < MOST_KEYS
            ? ASSURED_KEYS / workspace.state().catalog().databases().size()
            : 0;
    int most = Math.clamp(MOST_KEYS - keys.count(), assured, MOST_KEYS_OF_A_DATABASE);
    if (keys.countOf(request.database()) >= most) {
      throw new TallowException(
          ErrorCode.OVERLOADED,
          "a database may have %d recent INSERTs with an Idempotency-Key, and no more than are free of the cluster's %d; try again later"
              .formatted(MOST_KEYS_OF_A_DATABASE, MOST_KEYS));
    }
  }
}
