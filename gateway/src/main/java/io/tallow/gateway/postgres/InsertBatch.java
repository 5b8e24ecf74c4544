package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TableSchema;
import io.tallow.sql.Inserts;
import io.tallow.sql.ListedRows;
import io.tallow.sql.Sources;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.WaitingRows;
import io.tallow.sql.bind.Context;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * INSERTs that a client sends without waiting for their replies. If one fails, drivers report them
 * all as failed, whatever the server said. So all are checked before any is stored, and all replies
 * wait until then. One with a query runs after those before it are stored, since it may read them.
 */
final class InsertBatch {
  private static final int MOST_BYTES = 1 << 20;

  /** An INSERT, and how far the replies and the prepared statements had got at its execution. */
  private record Waiting(
      Statement insert,
      @Nullable Sources sources,
      String text,
      List<Argument> arguments,
      long now,
      int replyBytes,
      int prepared) {}

  private final SqlEngine engine;
  private final Session connection;
  private final Replies replies;
  private final Registry registry;
  private final List<Waiting> waiting = new ArrayList<>();

  /** The {@code now()} of the first INSERT into each table, which gives its place in the batch. */
  private final Map<TableName, Long> firstWrites = new HashMap<>();

  /** The ids of the tables that a query reads after the batch has written to them. */
  private final Set<Long> reread = new HashSet<>();

  private final List<String> prepared = new ArrayList<>();
  private @Nullable Session running;
  private @Nullable Inserts current;
  private long bytes;
  private long latestNow = Long.MIN_VALUE;
  private int blamed;
  private int perhapsStored;
  private boolean storing;
  private boolean hasQueries;
  private boolean cancelled;

  InsertBatch(SqlEngine engine, Session connection, Replies replies, Registry registry) {
    this.engine = engine;
    this.connection = connection;
    this.replies = replies;
    this.registry = registry;
    replies.hold();
  }

  /** Returns the command tag. The length is that of the statement and its arguments. */
  String add(ListedRows listed, List<Argument> arguments, long length) {
    Statement.Insert insert = listed.insert();
    add(insert, listed.sources(), insert.table(), "INSERT", arguments, length);
    return Inserts.tag(insert.rows().size());
  }

  /** Returns a command tag that stands until the query has run. */
  String add(Statement.InsertQuery insert, String text, List<Argument> arguments, long length) {
    add(insert, null, insert.into().table(), text, arguments, length);
    hasQueries = true;
    return Inserts.tag(0);
  }

  private void add(
      Statement insert,
      @Nullable Sources sources,
      TableName table,
      String text,
      List<Argument> arguments,
      long length) {
    connection.transaction().admit(insert);
    waiting.add(
        new Waiting(
            insert, sources, text, arguments, nextNow(), replies.heldBytes(), prepared.size()));
    firstWrites.putIfAbsent(table, latestNow);
    bytes += length;
  }

  /** The {@code now()} of a statement that begins. It rises, or rows would merge or swap. */
  long nextNow() {
    latestNow = Math.max(Context.clock(connection), latestNow + 1000);
    return latestNow;
  }

  /** Goes by the name alone, so it may also say so of another database's table. */
  boolean mayWrite(TableSchema table) {
    return mayWriteBefore(Long.MAX_VALUE, table);
  }

  private boolean mayWriteBefore(long now, TableSchema table) {
    return firstWrites.entrySet().stream()
        .anyMatch(first ->
            first.getValue() < now && first.getKey().name().text().equalsIgnoreCase(table.name()));
  }

  void notePrepared(String name) {
    prepared.add(name);
  }

  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return bytes + replies.heldBytes() > MOST_BYTES;
  }

  /** After a failure, the client is left as if its later messages had been skipped. */
  CompletableFuture<?> store() {
    storing = true;
    CompletableFuture<?> checked =
        hasQueries && waiting.size() > 1
            ? inTurn(this::check).thenCompose(_ -> trial())
            : completedFuture(this);
    return checked
        .thenCompose(_ -> inTurn(this::store))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            retractFrom(waiting.get(blamed));
          }
        });
  }

  /**
   * Checks all again, with each query seeing the rows of those before it. Without the memory for
   * that, the batch is refused, since a query that failed later would leave a part of it stored.
   */
  private CompletableFuture<?> trial() {
    if (reread.isEmpty()) {
      return completedFuture(this);
    }
    WaitingRows rows = connection.newTrial(reread);
    return inTurn(
            (own, part) -> {
              own.setWaitingRows(rows);
              return check(own, part);
            })
        .whenComplete((_, _) -> rows.close());
  }

  /** Takes back all replies, as if the first INSERT had failed. */
  void retract() {
    retractFrom(waiting.getFirst());
  }

  private void retractFrom(Waiting failed) {
    replies.dropHeldFrom(failed.replyBytes());
    prepared.subList(failed.prepared(), prepared.size()).forEach(registry::closeStatement);
  }

  /** Takes each INSERT with a query alone, and the others with their neighbours. */
  private CompletableFuture<?> inTurn(
      BiFunction<Session, List<Waiting>, CompletableFuture<?>> work) {
    CompletableFuture<?> done = completedFuture(this);
    int from = 0;
    for (int to = 1; to <= waiting.size(); to++) {
      if (to == waiting.size() || hasQuery(to - 1) || hasQuery(to)) {
        int first = from;
        List<Waiting> part = waiting.subList(from, to);
        done = done.thenCompose(_ -> asStatement(first, own -> work.apply(own, part)));
        from = to;
      }
    }
    return done;
  }

  private boolean hasQuery(int position) {
    return waiting.get(position).insert() instanceof Statement.InsertQuery;
  }

  private CompletableFuture<?> asStatement(
      int first, Function<Session, CompletableFuture<?>> work) {
    blamed = first;
    if (cancelled) {
      throw Session.cancelled();
    }
    Session own = connection.forStatement(waiting.get(first).text());
    running = own;
    return own.backend()
        .step(() -> work.apply(own))
        .whenComplete((_, _) -> {
          own.backend().close();
          // A step that is stopped fails before its work has ended.
          if (current != null) {
            blamed += current.failedAt();
            perhapsStored += current.perhapsStored();
            current = null;
          }
        });
  }

  private CompletableFuture<?> check(Session own, List<Waiting> part) {
    Waiting first = part.getFirst();
    if (first.insert() instanceof Statement.InsertQuery insert) {
      Predicate<TableSchema> awaitsRows =
          table -> own.waitingRows() == null && mayWriteBefore(first.now(), table);
      return engine
          .check(own, insert, first.arguments(), first.now(), awaitsRows)
          .thenAccept(awaiting -> awaiting.forEach(table -> reread.add(table.id())));
    }
    return insertsOf(own, part).check();
  }

  private CompletableFuture<?> store(Session own, List<Waiting> part) {
    Waiting first = part.getFirst();
    if (first.insert() instanceof Statement.InsertQuery insert) {
      // Its own error says what has become of its rows.
      perhapsStored++;
      return engine
          .insert(own, insert, first.arguments(), first.now())
          .thenAccept(result -> replies.replaceHeldTag(first.replyBytes(), result.command()));
    }
    return insertsOf(own, part).store();
  }

  private Inserts insertsOf(Session own, List<Waiting> part) {
    Inserts inserts = new Inserts(own);
    part.forEach(each ->
        inserts.add(
            new ListedRows((Statement.Insert) each.insert(), each.sources()),
            each.arguments(),
            each.now()));
    current = inserts;
    return inserts;
  }

  /** Lets the replies go, and returns what an error must add about INSERTs that were left out. */
  String end() {
    replies.release();
    int left = waiting.size() - perhapsStored;
    if (left == 0 || (waiting.size() == 1 && storing)) {
      return "";
    }
    return left == waiting.size()
        ? "; no INSERT that was waiting in this batch was stored"
        : "; the last " + left + " of the batch's INSERTs were not stored";
  }

  /** Stops a wait for a lock, or a query between two writes and what follows it. */
  void cancel() {
    if (running != null) {
      cancelled |= hasQueries;
      running.cancel();
    }
  }

  /** Drops the rows that have yet to reach a log. */
  void abandon() {
    cancelled = true;
    if (running != null) {
      running.backend().close();
    }
  }
}
