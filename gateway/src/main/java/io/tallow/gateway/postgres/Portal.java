package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.syntax.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a statement. Rows go out only as fast as the client takes them. */
final class Portal {
  private final SqlEngine engine;
  private final Session connection;
  private final Replies replies;
  private final Prepared prepared;
  private final List<Boolean> formats;
  private List<Argument> arguments;
  private @Nullable Session session;
  private @Nullable CompletableFuture<Result> started;
  private @Nullable Page page;
  private List<ResultColumn> columns = List.of();
  private int position;
  private boolean finished;
  private boolean cancelled;
  private CompletableFuture<?> awaited = completedFuture(this);

  Portal(
      SqlEngine engine,
      Session session,
      Replies replies,
      Prepared prepared,
      List<Argument> arguments,
      List<Boolean> formats) {
    this.engine = engine;
    this.connection = session;
    this.replies = replies;
    this.prepared = prepared;
    this.arguments = arguments;
    this.formats = formats;
  }

  Statement statement() {
    return prepared.statement();
  }

  boolean returnsRows() {
    return prepared.returnsRows();
  }

  boolean isOpen() {
    return !finished;
  }

  /** Starts a query, so that the columns described are those of the rows that will follow. */
  CompletableFuture<?> describe() {
    if (finished || !prepared.returnsRows()) {
      replies.rowDescription(columns, formats);
      return completedFuture(this);
    }
    return start()
        .thenAccept(result -> {
          prepared.shown(result.columns());
          replies.rowDescription(result.columns(), formats);
        });
  }

  CompletableFuture<?> execute(long mostRows) {
    if (finished) {
      replies.commandComplete(prepared.returnsRows() ? Result.SELECT + " 0" : "");
      return completedFuture(this);
    }
    return start()
        .thenCompose(result -> {
          if (result.columns().isEmpty()) {
            return finish(result.command());
          }
          prepared.checkUnchanged(result.columns());
          CompletableFuture<Portal> sent = new CompletableFuture<>();
          send(
              result,
              new RowEncoder(result.columns(), formats, connection.settings().zone()),
              0,
              mostRows,
              sent);
          return sent;
        });
  }

  /** Hands an INSERT over, in place of running it. */
  CompletableFuture<?> executeIn(InsertBatch batch, Statement.Insert insert) {
    return finish(batch.add(insert, arguments, prepared.length() + argumentBytes()));
  }

  long argumentBytes() {
    long length = 0;
    for (Argument argument : arguments) {
      length += Long.BYTES + (argument.text() == null ? 0 : argument.text().length());
    }
    return length;
  }

  void cancel() {
    if (session != null && prepared.returnsRows()) {
      cancelled = true;
      session.cancel();
      awaited.completeExceptionally(Session.cancelled());
    }
  }

  /** Lets go of the rows, and of the memory reserved for them. */
  void close() {
    if (session != null) {
      session.backend().close();
    }
    session = null;
    started = null;
    page = null;
    awaited = completedFuture(this);
    arguments = List.of();
  }

  private CompletableFuture<Result> start() {
    if (started == null) {
      Session own = connection.forStatement(prepared.text());
      session = own;
      started =
          step(() -> engine.execute(own, prepared.statement(), arguments))
              .thenApply(result -> {
                if (formats.size() > 1 && formats.size() != result.columns().size()) {
                  throw new Prepared.ResultChanged();
                }
                page = result.first();
                columns = result.columns();
                return result;
              });
    }
    return started;
  }

  /** Sends one buffer of rows, and arranges for the next. */
  private void send(
      Result result,
      RowEncoder encoder,
      long sentBefore,
      long mostRows,
      CompletableFuture<Portal> done) {
    if (cancelled) {
      throw Session.cancelled();
    }
    Page rows = Objects.requireNonNull(page);
    int end = position + (int) Math.min(rows.size() - position, mostRows - sentBefore);
    int count = replies.dataRows(encoder, rows, position, end);
    position += count;
    long sent = sentBefore + count;
    if (position == rows.size() && rows.last()) {
      finish(result.command() + " " + sent);
      done.complete(this);
    } else if (sent == mostRows) {
      replies.acknowledge(Replies.PORTAL_SUSPENDED);
      done.complete(this);
    } else {
      replies
          .drained()
          .thenCompose(
              _ -> position < rows.size() ? step(() -> completedFuture(this)) : turnPage(result))
          .thenRun(() -> send(result, encoder, sent, mostRows, done))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              done.completeExceptionally(failure);
            }
          });
    }
  }

  private CompletableFuture<Portal> turnPage(Result result) {
    return step(result.rest()::next)
        .thenApply(next -> {
          page = next;
          position = 0;
          return this;
        });
  }

  private CompletableFuture<Portal> finish(String tag) {
    replies.commandComplete(tag);
    finished = true;
    close();
    return completedFuture(this);
  }

  private <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    if (session == null || cancelled) {
      throw Session.cancelled();
    }
    CompletableFuture<T> copy = session.backend().step(work).copy();
    awaited = copy;
    return copy;
  }
}
