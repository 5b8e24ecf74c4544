package io.tallow.gateway.postgres;

import io.tallow.model.TableSchema;
import io.tallow.sql.Inserts;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Session;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * INSERTs that a client sends without waiting for their replies. If one fails, drivers report them
 * all as failed, whatever the server said. So they are stored together, and all replies wait until
 * then.
 */
final class InsertBatch {
  private static final int MOST_BYTES = 1 << 20;

  /** How far the replies and the prepared statements had got when an INSERT was executed. */
  private record Mark(int replyBytes, int prepared) {}

  private final Session session;
  private final Inserts inserts;
  private final Replies replies;
  private final Registry registry;
  private final List<Mark> marks = new ArrayList<>();
  private final List<String> prepared = new ArrayList<>();
  private long bytes;
  private boolean storing;

  InsertBatch(Session connection, Replies replies, Registry registry) {
    this.session = connection.forStatement("INSERT");
    this.inserts = new Inserts(session);
    this.replies = replies;
    this.registry = registry;
    replies.hold();
  }

  /** Returns the command tag. The length is that of the statement and its arguments. */
  String add(Statement.Insert insert, List<Argument> arguments, long length) {
    String tag = inserts.add(insert, arguments);
    marks.add(new Mark(replies.heldBytes(), prepared.size()));
    bytes += length;
    return tag;
  }

  boolean mayWrite(TableSchema table) {
    return inserts.mayWrite(table);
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
    return session
        .backend()
        .step(inserts::store)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            Mark failed = marks.get(inserts.failedAt());
            replies.dropHeldFrom(failed.replyBytes());
            prepared.subList(failed.prepared(), prepared.size()).forEach(registry::closeStatement);
          }
        });
  }

  /** Lets the replies go, and returns what an error must add about INSERTs that were left out. */
  String end() {
    replies.release();
    session.backend().close();
    int left = inserts.notStored();
    if (left == 0 || (marks.size() == 1 && storing)) {
      return "";
    }
    return left == marks.size()
        ? "; no INSERT that was waiting in this batch was stored"
        : "; the last " + left + " of the batch's INSERTs were not stored";
  }

  /** Drops the rows that have yet to reach a log. */
  void abandon() {
    session.backend().close();
  }
}
