package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Block;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A connection's prepared statements and portals, by name. The unnamed ones are simply replaced.
 */
final class Registry {
  private static final int MOST_STATEMENTS = 10_000;
  private static final int MOST_STATEMENT_BYTES = 2 << 20;
  private static final int MOST_PORTALS = 16;

  private final Map<String, Prepared> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

  /** The cursors with hold, each with whether its transaction has committed. */
  private final Map<Portal, Boolean> held = new HashMap<>();

  /** By the cursor's name, how many of the standing savepoints are older than it. */
  private final Map<String, Integer> savepointsBefore = new HashMap<>();

  private long statementBytes;

  void add(String name, Prepared statement) {
    if (name.isEmpty()) {
      closeStatement(name);
    } else if (statements.containsKey(name)) {
      throw new TallowException(
          ErrorCode.DUPLICATE_OBJECT, "prepared statement \"" + name + "\" already exists");
    }
    if (statements.size() == MOST_STATEMENTS
        || statementBytes + statement.length() > MOST_STATEMENT_BYTES) {
      throw Errors.pastLimit(
          "a connection can hold %d prepared statements, of %d bytes together"
              .formatted(MOST_STATEMENTS, MOST_STATEMENT_BYTES));
    }
    statements.put(name, statement);
    statementBytes += statement.length();
  }

  void add(String name, Portal portal) {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new TallowException(
          ErrorCode.DUPLICATE_OBJECT, "portal \"" + name + "\" already exists");
    }
    // Drivers leave portals open until the transaction ends, but those read to the end hold no
    // rows.
    if (portals.size() == MOST_STATEMENTS
        || portals.values().stream().filter(Portal::isOpen).count() > MOST_PORTALS) {
      throw Errors.pastLimit("a connection can have " + MOST_PORTALS + " unfinished results");
    }
    closePortal(name);
    portals.put(name, portal);
  }

  void addCursor(String name, Portal cursor, boolean withHold, int savepoints) {
    add(name, cursor);
    savepointsBefore.put(name, savepoints);
    if (withHold) {
      held.put(cursor, false);
    }
  }

  int size() {
    return statements.size() + portals.size();
  }

  /** Most of what its statements keep, without a look at each. */
  long preparedBytes() {
    return statements.size() * KeptMemory.ofStatement(0) + KeptMemory.ofTree(statementBytes);
  }

  /** All that it keeps. A portal keeps its statement, also once that is closed or read. */
  long bytes() {
    Set<Prepared> kept = new HashSet<>(statements.values());
    long bytes = 0;
    for (Map.Entry<String, Portal> portal : portals.entrySet()) {
      kept.add(portal.getValue().prepared());
      bytes += portal.getValue().keptBytes(portal.getKey());
    }
    for (Prepared statement : kept) {
      bytes += statement.keptBytes();
    }
    return bytes;
  }

  Prepared statement(String name) {
    Prepared statement = statements.get(name);
    if (statement == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_STATEMENT, "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  @Nullable Portal findPortal(String name) {
    return portals.get(name);
  }

  /** Forgets whatever a statement that has run puts an end to. */
  void follow(Statement statement, boolean hadFailed, int savepointsLeft) {
    switch (statement) {
      case SessionCommand.Deallocate(String name) when name != null -> closeStatement(name);
      case SessionCommand.Deallocate _ -> closeStatements();
      case SessionCommand.ResetAll reset when reset.andStatements() -> {
        closeStatements();
        closeCursors();
      }
      case SessionCommand.Commit _ -> endTransaction(!hadFailed);
      case SessionCommand.Rollback _ -> endTransaction(false);
      case SessionCommand.Release _ ->
          savepointsBefore.replaceAll((_, count) -> Math.min(count, savepointsLeft));
      case SessionCommand.RollbackTo _ ->
          Map.copyOf(savepointsBefore)
              .forEach((name, count) -> {
                if (count >= savepointsLeft) {
                  closePortal(name);
                }
              });
      default -> {}
    }
  }

  void closeStatement(String name) {
    Prepared closed = statements.remove(name);
    statementBytes -= closed == null ? 0 : closed.length();
  }

  private void closeStatements() {
    statements.clear();
    statementBytes = 0;
  }

  void closePortal(String name) {
    savepointsBefore.remove(name);
    Portal closed = portals.remove(name);
    if (closed != null) {
      held.remove(closed);
      closed.close();
    }
  }

  void close(Portal portal) {
    portals.values().remove(portal);
    savepointsBefore.keySet().retainAll(portals.keySet());
    held.remove(portal);
    portal.close();
  }

  /** Call it before a block commits, which would end the cursors with hold that read its tables. */
  CompletableFuture<?> keepHeldCursors(Block block) {
    CompletableFuture<?> done = completedFuture(this);
    for (Map.Entry<Portal, Boolean> cursor : held.entrySet()) {
      if (!cursor.getValue()) {
        done = done.thenCompose(_ -> cursor.getKey().keepRest(block::changes));
      }
    }
    return done;
  }

  List<Portal> unstartedQueries() {
    return portals.values().stream().filter(Portal::isUnstartedQuery).toList();
  }

  /** Reads to their ends the open results of the block's new tables. */
  CompletableFuture<?> keepStagedRows(Block block) {
    CompletableFuture<?> done = completedFuture(this);
    for (Portal portal : List.copyOf(portals.values())) {
      done = done.thenCompose(_ -> portal.keepRest(block::stagesRowsOf));
    }
    return done;
  }

  /** Closes all portals but the cursors with hold whose transactions have committed. */
  void endTransaction(boolean committed) {
    savepointsBefore.clear();
    held.replaceAll((_, earlier) -> earlier || committed);
    closeIf(portal -> !held.getOrDefault(portal, false));
  }

  void closeCursors() {
    closeIf(portal -> portal.statement() instanceof Query);
  }

  void closePortals() {
    closeIf(_ -> true);
  }

  private void closeIf(Predicate<Portal> chosen) {
    for (Iterator<Portal> all = portals.values().iterator(); all.hasNext(); ) {
      Portal portal = all.next();
      if (chosen.test(portal)) {
        all.remove();
        held.remove(portal);
        portal.close();
      }
    }
    savepointsBefore.keySet().retainAll(portals.keySet());
  }
}
