package io.tallow.sql.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.RowEffect;
import io.tallow.model.RowValues;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Correction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's connection or request: its backend, its database and its settings. */
public final class Session {
  private final Backend backend;
  private @Nullable BlockBackend inBlock;
  private final @Nullable String database;
  private final Transaction transaction;
  private final boolean lasting;
  private String text = "";
  private boolean readsMicroseconds;
  private long cancellations;
  private boolean seesCarriedRows = true;
  private boolean safeToRepeat = true;
  private boolean keysLiterals = true;
  private boolean ignoresKey;
  private boolean hasReadClock;
  private @Nullable Clock clock;
  private NewIds.@Nullable Numbering numbering;
  private List<TableSchema> tablesRead = List.of();
  private Supplier<Optional<TimesAsked>> timesAsked = Optional::empty;
  private @Nullable WaitingRows waitingRows;
  private Consumer<List<ResultColumn>> resultCheck = _ -> {};

  /** The database need not exist until a table name is resolved. */
  public Session(Backend backend, @Nullable String database) {
    this(backend, database, new Transaction(backend), true);
  }

  private Session(
      Backend backend, @Nullable String database, Transaction transaction, boolean lasting) {
    this.backend = backend;
    this.database = database;
    this.transaction = transaction;
    this.lasting = lasting;
  }

  /** A session that ends with its only statement, so that nothing can be set in it. */
  public static Session ofOneRequest(Backend backend, @Nullable String database) {
    return new Session(backend, database, new Transaction(backend), false);
  }

  /** This session as one statement sees it. Closing its backend frees what that statement holds. */
  public Session forStatement(String text) {
    Backend own = backend.fork();
    own.begin(database, text, settings().statementTimeout());
    Session forked = new Session(own, database, transaction, lasting);
    forked.readsMicroseconds = readsMicroseconds;
    forked.text = text;
    return forked;
  }

  /** What the client sent, which may hold other statements too. */
  public String text() {
    return text;
  }

  public void setText(String sent) {
    text = sent;
  }

  /** Whether the client gets times cut to microseconds, as over the PostgreSQL protocol. */
  public boolean readsMicroseconds() {
    return readsMicroseconds;
  }

  public void setReadsMicroseconds() {
    readsMicroseconds = true;
  }

  public boolean isLasting() {
    return lasting;
  }

  /** Whether a request's statement can be sent again, after what it has done so far. */
  public boolean isSafeToRepeat() {
    return safeToRepeat;
  }

  public void setSafeToRepeat(boolean safe) {
    safeToRepeat = safe;
  }

  /** Whether an INSERT that lists only literals uses the request's idempotency key. */
  public boolean keysLiterals() {
    return keysLiterals;
  }

  /** Whether an INSERT runs without its idempotency key, which its table must make needless. */
  public boolean ignoresKey() {
    return ignoresKey;
  }

  public void setIgnoresKey(boolean ignores) {
    ignoresKey = ignores;
  }

  public void setKeysLiterals(boolean keys) {
    keysLiterals = keys;
  }

  /** How the client numbers the rows of its INSERT, if it does. */
  public NewIds.@Nullable Numbering numbering() {
    return numbering;
  }

  public void setNumbering(NewIds.Numbering given) {
    numbering = given;
  }

  /** The tables and views of the latest query, at the versions that it reads. */
  public List<TableSchema> tablesRead() {
    return tablesRead;
  }

  /** The stored times that a single request's query shows. Finding them may plan again. */
  public Optional<TimesAsked> timesAsked() {
    return timesAsked.get();
  }

  public void setTimesAsked(Supplier<Optional<TimesAsked>> search) {
    // An idle connection must not keep its last plan.
    timesAsked = isLasting() ? Optional::empty : search;
  }

  /** Whether a single request's statement, or a view in it, names the present, as with now(). */
  public boolean hasReadClock() {
    return hasReadClock;
  }

  /**
   * The time of an alert's query.
   *
   * @param laterNanos how long ago that was. The rows that are dated since then count too.
   */
  public record Clock(long now, long laterNanos, WindowEnds ends) {}

  /** Null if queries go by the backend's time. */
  public @Nullable Clock clock() {
    return clock;
  }

  public boolean looksBack() {
    return clock != null && clock.laterNanos() > 0;
  }

  public void setClock(Clock fixed) {
    clock = fixed;
  }

  public void noteClockRead() {
    hasReadClock = true;
  }

  public void setTablesRead(List<TableSchema> tables) {
    tablesRead = tables;
  }

  /** In a batch's trial, the rows that queries see besides the stored ones, and checks add to. */
  public @Nullable WaitingRows waitingRows() {
    return waitingRows;
  }

  public void setWaitingRows(WaitingRows rows) {
    waitingRows = rows;
  }

  /** Says which results the client can take. The check throws for any other. */
  public void setResultCheck(Consumer<List<ResultColumn>> check) {
    resultCheck = check;
  }

  /**
   * A statement that returns rows calls this before it has any effect, since drivers answer the
   * refusal of a result by running their statement again.
   */
  public void checkResult(List<ResultColumn> columns) {
    resultCheck.accept(columns);
  }

  public static TallowException cancelled() {
    return new TallowException(ErrorCode.CANCELLED, "canceling statement due to user request");
  }

  /** The cluster, with the changes of the session's block if it may have one. */
  public Backend backend() {
    // A statement may be closed after its transaction has ended, and must then free its overlay.
    return transaction.defersDefinitions() || (inBlock != null && inBlock.hasOverlay())
        ? inBlock()
        : backend;
  }

  /** Has the rest of this statement's result ignore what its session's blocks do from now on. */
  public void pinTables() {
    inBlock().pinTables();
  }

  private BlockBackend inBlock() {
    if (inBlock == null) {
      inBlock = new BlockBackend(backend, transaction);
    }
    return inBlock;
  }

  /** Whether rows for this table wait for the commit, and so can be taken back. */
  public boolean defers(TableSchema table) {
    return transaction.defersDefinitions() && inBlock().defers(table);
  }

  /** Whether changes to this table's rows are noted by {@link #carry}, and not yet made. */
  public boolean carries(TableSchema table) {
    return transaction.defersDefinitions() && inBlock().carries(table);
  }

  public void carry(
      TableSchema table,
      RowEffect effect,
      List<Column> columns,
      List<IntFunction<Expression.Constant>> rows) {
    inBlock().carry(table, effect, columns, rows);
  }

  /**
   * Runs steps that only carry rows. If their table turns out stale, the block forgets those rows,
   * since the statement starts again and would take them for stored ones.
   */
  public CompletableFuture<?> carryAllOrNone(Supplier<CompletableFuture<?>> steps) {
    Block block = transaction.block();
    Block.Position begun = block.position();
    return CompletableFuture.completedFuture(steps)
        .thenCompose(Supplier::get)
        .whenComplete((_, failure) -> {
          if (failure != null
              && TallowException.unwrap(failure) instanceof StaleSchemaException
              && block.size() > begun.changes()) {
            var _ = block.rollBackTo(begun);
            inBlock().closeOverlay();
          }
        });
  }

  /** See {@link RowEffect#REMOVE_EXPIRED}. */
  public void carry(TableSchema table, Correction.Where expired) {
    var sink = new ByteSink(64);
    expired.writeTo(sink);
    inBlock().carry(table, RowEffect.REMOVE_EXPIRED, List.of(), new RowValues(0, sink.toArray()));
  }

  /**
   * The table to correct, unless its changes are carried: this one, or the one that stages its
   * rows.
   */
  public CompletableFuture<TableSchema> correctable(TableSchema table) {
    return transaction.defersDefinitions() ? inBlock().correctable(table) : completedFuture(table);
  }

  /** This statement, for reading only the rows that are committed. */
  public Session withoutCarriedRows() {
    var committed = new Session(backend, database, transaction, lasting);
    committed.seesCarriedRows = false;
    return committed;
  }

  /** The rows that a query sees in a table besides the stored ones, if there may be any. */
  public @Nullable WaitingRows overlayOf(TableSchema table) {
    WaitingRows rows =
        waitingRows != null || !seesCarriedRows || transaction.block().isEmpty()
            ? waitingRows
            : inBlock().overlayOf(table);
    if (rows != null) {
      rows.open(table);
    }
    return rows == null || rows.sparesRollup(table) ? null : rows;
  }

  /**
   * Begins a batch's trial, whose queries read the tables with these ids after it has written to
   * them.
   */
  public WaitingRows newTrial(Set<Long> reread) {
    return new WaitingRows(reread, inBlock()::carriedRows, backend.reserve(database));
  }

  /** Frees what one of a request's several statements has held. */
  public void endStatement() {
    inBlock().closeOverlay();
  }

  public @Nullable String database() {
    return database;
  }

  public Settings settings() {
    return transaction.settings();
  }

  public Transaction transaction() {
    return transaction;
  }

  /** Stops the queries that have begun, at their next page. */
  public void cancel() {
    cancellations++;
  }

  public long cancellations() {
    return cancellations;
  }
}
