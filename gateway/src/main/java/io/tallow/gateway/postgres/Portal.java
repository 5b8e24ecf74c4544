package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.sql.ListedRows;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.run.KeptPages;
import io.tallow.sql.syntax.CopyFormat;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a statement. Rows go out only as fast as the client takes them. */
final class Portal {
  /** Starts a statement in a session of its own. */
  interface Starter {
    CompletableFuture<Result> start(Session own, Prepared prepared, List<Argument> arguments);
  }

  private final Starter starter;
  private final Session connection;
  private final Replies replies;
  private final Prepared prepared;
  private final List<Boolean> formats;
  private List<Argument> arguments;
  private @Nullable Session session;
  private @Nullable CompletableFuture<Result> started;
  private @Nullable Page page;
  private @Nullable Pages keptRest;
  private List<ResultColumn> columns = List.of();
  private int position;
  private boolean finished;
  private @Nullable TallowException stopped;
  private CompletableFuture<?> awaited = completedFuture(this);

  Portal(
      Starter starter,
      Session session,
      Replies replies,
      Prepared prepared,
      List<Argument> arguments,
      List<Boolean> formats) {
    this.starter = starter;
    this.connection = session;
    this.replies = replies;
    this.prepared = prepared;
    this.arguments = arguments;
    this.formats = formats;
  }

  Prepared prepared() {
    return prepared;
  }

  Statement statement() {
    return prepared.statement();
  }

  String text() {
    return prepared.text();
  }

  boolean returnsRows() {
    return prepared.returnsRows();
  }

  boolean isOpen() {
    return !finished;
  }

  boolean isUnstartedQuery() {
    return statement() instanceof Query && started == null && !finished;
  }

  /** Whether {@link #describe} would change rows. */
  boolean changesWhenDescribed() {
    return statement() instanceof Modification && returnsRows() && started == null && !finished;
  }

  /** Starts the statement, so that the columns described are those of the rows that will follow. */
  CompletableFuture<?> describe() {
    if (finished || !prepared.returnsRows()) {
      replies.rowDescription(columns, formats);
      return completedFuture(this);
    }
    return start().thenAccept(result -> show(result.columns()));
  }

  /** Describes a statement that has not begun, by binding it to its arguments. */
  CompletableFuture<?> describeWithoutRunning(SqlEngine engine) {
    return ahead((own, values) -> engine.describe(own, statement(), values))
        .thenAccept(description -> show(description.columns()));
  }

  private void show(List<ResultColumn> described) {
    checkFormats(described);
    prepared.shown(described);
    replies.rowDescription(described, formats);
  }

  /**
   * Sends the rows, and gives the command tag, which the caller sends. A statement that has rows
   * left has no tag yet.
   */
  CompletableFuture<Optional<String>> execute(long mostRows) {
    if (finished) {
      return completedFuture(Optional.of(prepared.returnsRows() ? Result.SELECT + " 0" : ""));
    }
    return start(this::checkUnchanged)
        .thenCompose(result -> {
          if (prepared.statement() instanceof Statement.CopyOut copy) {
            return copyOut(result, copy.format());
          }
          if (result.notice() != null) {
            replies.info(result.notice());
          }
          if (result.columns().isEmpty()) {
            return completedFuture(finish(result.command()));
          }
          checkUnchanged(result.columns());
          return send(
                  result,
                  new RowEncoder(result.columns(), formats, connection.settings().zone()),
                  mostRows)
              .thenApply(
                  sent -> isExhausted() ? finish(result.command() + " " + sent) : Optional.empty());
        });
  }

  private void checkUnchanged(List<ResultColumn> result) {
    if (prepared.returnsRows()) {
      prepared.checkUnchanged(result);
    }
    checkFormats(result);
  }

  private void checkFormats(List<ResultColumn> result) {
    if (formats.size() > 1 && formats.size() != result.size()) {
      throw new Prepared.ResultChanged();
    }
  }

  private CompletableFuture<Optional<String>> copyOut(Result result, CopyFormat format) {
    var encoder = new CopyEncoder(result.columns(), format, connection.settings().zone());
    replies.beginCopy(Replies.COPY_OUT, format, result.columns().size());
    replies.copyData(encoder.header());
    return send(result, encoder, Long.MAX_VALUE)
        .thenApply(sent -> {
          replies.copyData(encoder.trailer());
          replies.acknowledge(Replies.COPY_DONE);
          return finish("COPY " + sent);
        });
  }

  /** Starts the query if it has not begun. */
  CompletableFuture<List<ResultColumn>> columns() {
    return finished ? completedFuture(columns) : start().thenApply(Result::columns);
  }

  /** Starts the query for another statement's sake. A failure waits for whoever asks for rows. */
  CompletableFuture<?> startEarly() {
    return start()
        .handle((_, _) -> {
          requireNotStopped();
          return this;
        });
  }

  /** Gives some of the next rows, for a cursor. The page is the last if the result ends with it. */
  CompletableFuture<Page> take(long mostRows) {
    if (finished) {
      return completedFuture(new SystemTable(columns, List.of()).toPage());
    }
    return start()
        .thenCompose(result ->
            position < Objects.requireNonNull(page).size() || isExhausted()
                ? step(() -> completedFuture(this))
                : turnPage(result))
        .thenApply(_ -> {
          Page rows = Objects.requireNonNull(page);
          int from = position;
          position += (int) Math.min(rows.size() - from, mostRows);
          finished = isExhausted();
          if (finished) {
            close();
          }
          return rows.range(from, position, finished);
        });
  }

  /** Reads a cursor to its end now, if a table that it reads is about to change. */
  CompletableFuture<?> keepRest(Predicate<TableSchema> changes) {
    Session own = session;
    if (own == null
        || page == null
        || page.last()
        || keptRest != null
        || own.tablesRead().stream().noneMatch(changes)) {
      return completedFuture(this);
    }
    return start()
        .thenCompose(result -> step(() -> KeptPages.ofRest(own.backend(), result)))
        .thenAccept(rest -> keptRest = rest);
  }

  private boolean isExhausted() {
    Page rows = Objects.requireNonNull(page);
    return position == rows.size() && rows.last();
  }

  /** Hands an INSERT over, in place of running it. */
  CompletableFuture<?> executeIn(InsertBatch batch, ListedRows listed) {
    return handedOver(batch.add(listed, arguments, batchBytes(listed.insert())));
  }

  CompletableFuture<?> executeIn(InsertBatch batch, Statement.InsertQuery insert) {
    return handedOver(batch.add(insert, prepared.text(), arguments, batchBytes()));
  }

  /** The batch holds the tag back until its rows are stored. */
  private CompletableFuture<?> handedOver(String tag) {
    finish(tag).ifPresent(replies::commandComplete);
    return completedFuture(this);
  }

  /** Does some work ahead of the run, as a statement of its own that can be cancelled. */
  <T> CompletableFuture<T> ahead(BiFunction<Session, List<Argument>, CompletableFuture<T>> work) {
    Session own = connection.forStatement(prepared.text());
    session = own;
    return step(() -> work.apply(own, arguments))
        .thenApply(result -> {
          if (own.cancellations() > 0) {
            throw Session.cancelled();
          }
          return result;
        })
        .whenComplete((_, _) -> own.backend().close());
  }

  /** What an INSERT adds to a batch, whose rows are bound as if each were a statement. */
  long batchBytes(Statement.Insert insert) {
    long computed = 0;
    for (Syntax value : insert.rows().getFirst()) {
      if (value instanceof Syntax.Bound(Expression.Constant constant) && constant.text() != null) {
        computed += constant.text().length();
      }
    }
    return batchBytes() + computed;
  }

  long batchBytes() {
    return prepared.length() + argumentBytes();
  }

  /** Without its statement, which it may share. */
  long keptBytes(String name) {
    return KeptMemory.ofPortal(name.length() + formats.size() + argumentBytes())
        + KeptMemory.ofColumns(columns.size());
  }

  private long argumentBytes() {
    long length = 0;
    for (Argument argument : arguments) {
      length += Long.BYTES + (argument.text() == null ? 0 : argument.text().length());
    }
    return length;
  }

  void cancel() {
    Session own = session;
    if (own == null) {
      return;
    }
    switch (statement()) {
      // It stops while it waits for a lock, or between two writes, and says how far it got.
      case Statement.Insert _, Statement.InsertQuery _ -> own.cancel();
      case Modification _, Definition _ -> {
        own.cancel();
        own.backend().interrupt();
      }
      default -> stop(Session.cancelled());
    }
  }

  /**
   * Drops a result's rows at once. The client hears the reason now, or when it asks for more. A
   * change that is under way reports its own end, since only it knows whether it has committed.
   */
  private void stop(TallowException reason) {
    boolean isChanging = statement() instanceof Modification && page == null;
    if (session != null
        && !isChanging
        && (prepared.returnsRows() || prepared.statement() instanceof Statement.CopyOut)) {
      stopped = reason;
      session.cancel();
      awaited.completeExceptionally(reason);
      close();
    }
  }

  private void requireNotStopped() {
    if (stopped != null) {
      throw stopped;
    }
  }

  /** Drops the rows that have yet to reach a log, or a schema change that has not been sent. */
  void abandon() {
    if (session != null) {
      session.backend().close();
    }
  }

  /** Lets go of the rows, and of the memory reserved for them. */
  void close() {
    abandon();
    session = null;
    started = null;
    page = null;
    awaited = completedFuture(this);
    arguments = List.of();
  }

  private CompletableFuture<Result> start() {
    return start(this::checkFormats);
  }

  private CompletableFuture<Result> start(Consumer<List<ResultColumn>> resultCheck) {
    requireNotStopped();
    if (started == null) {
      Session own = connection.forStatement(prepared.text());
      session = own;
      own.setResultCheck(resultCheck);
      own.backend().interruption().thenAccept(this::stop);
      started =
          step(() -> starter.start(own, prepared, arguments))
              .thenApply(result -> {
                checkFormats(result.columns());
                page = result.first();
                if (!page.last()) {
                  own.pinTables();
                }
                columns = result.columns();
                return result;
              });
    }
    return started;
  }

  /** Gives the number of rows that it sent. */
  private CompletableFuture<Long> send(Result result, RowWriter encoder, long mostRows) {
    CompletableFuture<Long> done = new CompletableFuture<>();
    send(result, encoder, 0, mostRows, done);
    return done;
  }

  /** Sends one buffer of rows, and arranges for the next. */
  private void send(
      Result result,
      RowWriter encoder,
      long sentBefore,
      long mostRows,
      CompletableFuture<Long> done) {
    requireNotStopped();
    Page rows = Objects.requireNonNull(page);
    int end = position + (int) Math.min(rows.size() - position, mostRows - sentBefore);
    int count = replies.dataRows(encoder, rows, position, end);
    position += count;
    long sent = sentBefore + count;
    if (isExhausted() || sent == mostRows) {
      done.complete(sent);
    } else {
      awaited = replies.drained();
      awaited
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
    return step((keptRest == null ? result.rest() : keptRest)::next)
        .thenApply(next -> {
          page = next;
          position = 0;
          return this;
        });
  }

  private Optional<String> finish(String tag) {
    finished = true;
    close();
    return Optional.of(tag);
  }

  private <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
    requireNotStopped();
    if (session == null) {
      throw Session.cancelled();
    }
    CompletableFuture<T> copy = session.backend().step(work).copy();
    awaited = copy;
    return copy;
  }
}
