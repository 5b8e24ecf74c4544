package io.tallow.sql.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction: a block from BEGIN, or else the statements that arrived together. It
 * follows PostgreSQL's states. Schema changes and the rows of small tables wait in its {@link
 * Block}. Other rows are stored as they come, so it counts them, and an error names what it cannot
 * undo.
 */
public final class Transaction {
  private static final int MOST_SAVEPOINTS = 1000;
  private static final int LONGEST_NAME = 63;
  private static final int BYTES_PER_SAVEPOINT = 384;
  private static final int BYTES_PER_SETTING = 80;

  public enum State {
    IDLE,
    IN_BLOCK,
    FAILED
  }

  /** How many statements changed something, and how many failed without saying whether they did. */
  private record Changes(long made, long inDoubt) {
    static final Changes NONE = new Changes(0, 0);

    /** To follow an error's message. Empty if there were none. */
    String since(Changes earlier) {
      return count(made - earlier.made, "earlier statement", "took effect and cannot be undone")
          + count(inDoubt - earlier.inDoubt, "failed statement", "may have taken effect");
    }

    private static String count(long number, String noun, String outcome) {
      return number == 0 ? "" : "; " + number + " " + noun + (number == 1 ? " " : "s ") + outcome;
    }
  }

  private record Savepoint(
      String name,
      Changes changes,
      Block.Position block,
      int locks,
      Settings.Values settings,
      long bytesSoFar) {}

  private final Settings settings = new Settings();
  private final Block block;
  private final HeldLocks locks;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private State state = State.IDLE;
  private Changes changes = Changes.NONE;
  private boolean implicitBlock;
  private boolean queried;

  /** Whether the statements that arrived together include a schema change. */
  private boolean defines;

  private boolean allOrNothing;
  private boolean committing;

  private CompletableFuture<?> unwatchedCommit = completedFuture(this);

  Transaction(Backend connection) {
    block = new Block(connection);
    locks = new HeldLocks(connection);
  }

  public HeldLocks locks() {
    return locks;
  }

  public Block block() {
    return block;
  }

  /** Whether a change to a table or a view waits for the commit. */
  public boolean defersDefinitions() {
    return state != State.IDLE || defines;
  }

  /** Says that a schema change is among the statements which arrive together. */
  public void expectDefinition() {
    defines = true;
  }

  /** Says that nothing may take effect before the commit. */
  public void beginAllOrNothing() {
    defines = true;
    implicitBlock = true;
    allOrNothing = true;
  }

  void requireMayWriteAtOnce(TableSchema table) {
    if (allOrNothing) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "rows for \"%s\" cannot commit together with other statements, since it has a time column and they have not made, emptied or altered it; send this statement by itself"
              .formatted(table.name()));
    }
  }

  /** Refuses a statement that takes effect at once, if its client may expect it to be undone. */
  public void requireNoBlock(String command) {
    if (state != State.IDLE) {
      throw new TallowException(
          ErrorCode.ACTIVE_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }

  /** Applies the changes that wait. If that fails, {@link #fail} ends the transaction. */
  public CompletableFuture<?> commitBlock(Backend statement, @Nullable String idempotencyKey) {
    if (block.isEmpty() || state == State.FAILED) {
      return completedFuture(this);
    }
    committing = true;
    locks.requireNoKnownLoss();
    boolean isUnwatched = removesUnwatchedRows();
    CompletableFuture<?> commit = block.commit(statement, idempotencyKey, state == State.IN_BLOCK);
    if (isUnwatched) {
      unwatchedCommit = commit;
    }
    return commit
        .whenComplete((_, failure) -> noteChanges(1, failure))
        .thenRun(() -> committing = false);
  }

  /** Whether an implicit block, open or committing, could remove a row that is written now. */
  public boolean removesUnwatchedRows() {
    return !unwatchedCommit.isDone() || (state == State.IDLE && block.removesUnwatchedRows());
  }

  /**
   * As {@link #commitBlock}, for COMMIT. It fails if locks were lost, even with no change to apply.
   */
  public CompletableFuture<?> commitExplicitly(Backend statement) {
    if (!block.isEmpty() || state != State.IN_BLOCK) {
      return commitBlock(statement, null);
    }
    committing = true;
    return locks.confirm(statement).thenRun(() -> committing = false);
  }

  Settings settings() {
    return settings;
  }

  public State state() {
    return state;
  }

  /** Throws unless the statement may be prepared or run in this state. Null is an unknown one. */
  public void requireUsableFor(@Nullable Statement statement) {
    if (state == State.FAILED && !(statement instanceof SessionCommand.AllowedAfterError)) {
      throw new TallowException(
          ErrorCode.FAILED_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Called as a statement starts. Any kind that is not known to only read counts as a change. */
  public void admit(Statement statement) {
    requireUsableFor(statement);
    if (!onlyReads(statement) && settings.isReadOnly()) {
      throw new TallowException(
          ErrorCode.READ_ONLY,
          "cannot change rows, tables or databases in a read-only transaction");
    }
    if (statement instanceof Definition || statement instanceof Modification) {
      locks.requireNoKnownLoss();
    }
    queried |= !(statement instanceof SessionCommand);
  }

  private static boolean onlyReads(Statement statement) {
    return statement instanceof Query
        || statement instanceof Statement.Explain
        || statement instanceof Statement.CopyOut
        || statement instanceof Statement.Show
        || statement instanceof Statement.Upkeep
        || statement instanceof SessionCommand;
  }

  /**
   * Notes how statements that change something ended, and returns whether they may have done so.
   */
  public boolean noteChanges(int statements, @Nullable Throwable failure) {
    if (failure == null) {
      changes = new Changes(changes.made + statements, changes.inDoubt);
    } else if (leavesDoubt(failure)) {
      noteDoubt(statements);
    } else {
      return false;
    }
    return true;
  }

  /** Whether a change that failed so may have been made all the same. */
  public static boolean leavesDoubt(Throwable failure) {
    TallowException error = TallowException.of(failure);
    return !error.isWithoutEffect()
        && (error.code().httpStatus() >= 500 || error.code() == ErrorCode.CANCELLED);
  }

  /** Whether any statement has changed something, or may have. */
  public boolean hasChanges() {
    return !changes.equals(Changes.NONE);
  }

  /** Rises whenever a statement changes something, or may have. */
  public long changeCount() {
    return changes.made + changes.inDoubt;
  }

  public void noteDoubt(int statements) {
    changes = new Changes(changes.made, changes.inDoubt + statements);
  }

  /** Says that the statements up to {@link #endUnlessInBlock} came as one text. */
  public void beginImplicitBlock() {
    implicitBlock = true;
  }

  /** Says that the statements which arrived together have all run. */
  public void endUnlessInBlock() {
    implicitBlock = false;
    defines = false;
    if (state == State.IDLE) {
      end(true, false);
    }
  }

  /** Notes an error, and returns what its message must add about the changes that stay. */
  public String fail() {
    String lasting = changes.since(Changes.NONE);
    if (state == State.IDLE || committing) {
      end(false, false);
    } else {
      state = State.FAILED;
      // As in PostgreSQL, so that the other party to a deadlock goes on at once.
      var _ = locks.rollBackTo(hasSavepoints() ? savepoints.getLast().locks() : 0);
    }
    return lasting;
  }

  /** Drops the changes that wait and all locks, since the client has gone. */
  public void abandon() {
    block.clear();
    var _ = releaseLocks();
    var _ = locks.unlockAllOfSession();
  }

  /** Releases the transaction's locks, and completes once others can take them. */
  public CompletableFuture<?> releaseLocks() {
    return locks.rollBackTo(0);
  }

  public int savepointCount() {
    return savepoints.size();
  }

  public boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  /** The memory that its savepoints keep. */
  public long savepointBytes() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().bytesSoFar();
  }

  /** Each savepoint may keep the last copy of the settings as they are. */
  public long bytesOfNextSavepoint() {
    Settings.Values values = settings.values();
    return BYTES_PER_SAVEPOINT
        + Stream.concat(values.lasting().values().stream(), values.local().values().stream())
            .mapToLong(value -> BYTES_PER_SETTING + 2L * value.length())
            .sum();
  }

  /** The modes are values of the settings whose names start with "transaction_". */
  public void begin(Map<String, String> modes) {
    if (state == State.IDLE) {
      settings.fixModes();
    }
    modes.forEach(this::setMode);
    state = State.IN_BLOCK;
  }

  /** Sets a value until the transaction ends. */
  public void setLocally(String name, String value) {
    if (state == State.IDLE && !implicitBlock) {
      if (!settings.checked(name, value).equals(settings.get(name))) {
        requireBlock("a value of " + name + " for one transaction");
      }
    } else if (Settings.isMode(name)) {
      setMode(name, value);
    } else {
      settings.setLocally(name, value);
    }
  }

  private void setMode(String name, String value) {
    if (name.equals(Settings.READ_ONLY)
        && settings.isReadOnly()
        && settings.checked(name, value).equals("off")
        && (queried || hasSavepoints())) {
      throw new TallowException(
          ErrorCode.ACTIVE_TRANSACTION, "transaction read-write mode must be set before any query");
    }
    settings.setLocally(name, value);
  }

  /** Returns false if the block had failed, and was rolled back instead. */
  public boolean commit(boolean chain) {
    if (state == State.FAILED) {
      undo("the transaction block failed, and COMMIT cannot undo it", chain);
      return false;
    }
    end(true, chain);
    return true;
  }

  public void rollback(boolean chain) {
    undo("ROLLBACK cannot undo the transaction, which has now ended", chain);
  }

  private void undo(String refusal, boolean chain) {
    String lasting = changes.since(Changes.NONE);
    end(false, chain);
    if (!lasting.isEmpty()) {
      throw new TallowException(ErrorCode.NOT_SUPPORTED, refusal + lasting);
    }
  }

  private void end(boolean keepSettings, boolean chain) {
    if (chain) {
      requireBlock("AND CHAIN");
    }
    Map<String, String> modes = chain ? settings.modes() : Map.of();
    settings.endTransaction(keepSettings);
    savepoints.clear();
    block.clear();
    var _ = releaseLocks();
    locks.forgetLoss();
    defines &= implicitBlock;
    committing = false;
    changes = Changes.NONE;
    queried = false;
    state = State.IDLE;
    if (chain) {
      begin(modes);
    }
  }

  public void savepoint(String name) {
    requireBlock("SAVEPOINT");
    if (savepoints.size() == MOST_SAVEPOINTS || name.length() > LONGEST_NAME) {
      throw Errors.pastLimit(
          "a transaction can hold %d savepoints, with names of %d characters"
              .formatted(MOST_SAVEPOINTS, LONGEST_NAME));
    }
    savepoints.add(
        new Savepoint(
            name,
            changes,
            block.position(),
            locks.countOfTransaction(),
            settings.values(),
            savepointBytes() + bytesOfNextSavepoint()));
  }

  public void release(String name) {
    requireBlock("RELEASE SAVEPOINT");
    savepoints.subList(positionOf(name), savepoints.size()).clear();
  }

  public void rollbackTo(String name) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    int position = positionOf(name);
    Savepoint savepoint = savepoints.get(position);
    if (!changes.equals(savepoint.changes()) || !block.rollBackTo(savepoint.block())) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED, "ROLLBACK cannot undo the changes since the savepoint");
    }
    savepoints.subList(position + 1, savepoints.size()).clear();
    settings.restore(savepoint.settings());
    var _ = locks.rollBackTo(savepoint.locks());
    state = State.IN_BLOCK;
  }

  private int positionOf(String name) {
    for (int position = savepoints.size() - 1; position >= 0; position--) {
      if (savepoints.get(position).name().equals(name)) {
        return position;
      }
    }
    throw new TallowException(
        ErrorCode.UNKNOWN_SAVEPOINT, "savepoint \"" + name + "\" does not exist");
  }

  /** Statements that came as one text count as a block too. */
  public void requireAnyBlock(String what) {
    if (!implicitBlock) {
      requireBlock(what);
    }
  }

  private void requireBlock(String what) {
    if (state == State.IDLE) {
      throw new TallowException(
          ErrorCode.NO_TRANSACTION, what + " can only be used in transaction blocks");
    }
  }
}
