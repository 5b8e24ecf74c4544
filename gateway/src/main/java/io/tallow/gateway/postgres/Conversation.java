package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.channel.Channel;
import io.tallow.gateway.postgres.HangUpProbe.Work;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.ListedRows;
import io.tallow.sql.Load;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.bind.Context;
import io.tallow.sql.modify.Modifications;
import io.tallow.sql.syntax.CopyFormat;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The simple and the extended query protocols, for one session. */
final class Conversation implements Stage, Seniority.Sender {
  /** Refusing a smaller batch would hardly make room. */
  private static final int LEAST_DISPLACED_BYTES = 8 << 10;

  private static final List<String> REPORTED_SETTINGS =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "default_transaction_read_only",
          "in_hot_standby",
          "integer_datetimes",
          "IntervalStyle",
          "server_encoding",
          "server_version",
          "standard_conforming_strings",
          "TimeZone");

  private final SqlEngine engine;
  private final Session session;
  private final Transaction transaction;
  private final Replies replies;
  private final Seniority.Account memory;
  private final KeptMemory kept;
  private final Registry registry = new Registry();
  private final Map<String, String> reported = new HashMap<>();
  private final Cursors cursors;
  private final HangUpProbe probe;
  private final EarlyReplyGate gate;
  private @Nullable Portal current;
  private @Nullable CopyIn copy;

  /** Completing it asks for the next message. */
  private CompletableFuture<Conversation> turn = new CompletableFuture<>();

  private @Nullable InsertBatch batch;

  /** The answer to the next message, after the batch has given way. */
  private @Nullable TallowException displaced;

  /** The text under which operators see an implicit block's commit. */
  private String lastDefinition = "";

  /**
   * The tag of a statement whose changes wait in an implicit block. Clients take the last tag for
   * the outcome, so it goes out only after the commit, or once the client has sent something else.
   */
  private @Nullable String withheldTag;

  /** A change whose Describe awaits the next message, which says whether it is to run. */
  private @Nullable Portal undescribed;

  private boolean skippingToSync;
  private boolean busy;
  private boolean disconnected;

  Conversation(
      SqlEngine engine,
      Session session,
      Channel channel,
      Replies replies,
      Seniority.Account memory) {
    this.memory = memory;
    this.kept = new KeptMemory(memory);
    this.engine = engine;
    this.session = session;
    this.transaction = session.transaction();
    this.replies = replies;
    this.cursors = new Cursors(engine, session, replies, registry, kept);
    this.gate = new EarlyReplyGate(session);
    this.probe =
        new HangUpProbe(channel, channel.pipeline().addLast(gate).context(gate), this::work);
    channel.pipeline().addFirst(probe);
  }

  @Override
  public CompletableFuture<Conversation> handle(Message message) {
    char type = message.type();
    boolean pausing = "QSHc".indexOf(type) >= 0;
    probe.noteMessage(!pausing);
    if (copy != null) {
      var taken = new CompletableFuture<Conversation>();
      turn = taken;
      copy.take(message, () -> taken.complete(this));
      return taken;
    }
    if ("dcf".indexOf(type) >= 0) {
      // The rest of a COPY that has failed.
      return completedFuture(this);
    }
    if ("QPBDECHSX".indexOf(type) < 0) {
      throw Message.violation("unsupported message type " + (int) type);
    }
    if (skippingToSync && type != 'S' && type != 'X') {
      return completedFuture(this);
    }
    busy = true;
    var handled = new CompletableFuture<Conversation>();
    turn = handled;
    beforeMessage()
        .thenCompose(_ -> dispatch(message))
        .handle((_, failure) -> {
          if (failure != null) {
            fail(failure);
            skippingToSync = type != 'Q';
          }
          current = null;
          busy = false;
          if (disconnected) {
            letGo();
          } else if (type == 'Q' || type == 'S') {
            ready();
          } else if (failure != null || type == 'H') {
            replies.flush();
          }
          if (kept.isWorthCounting(registry.size(), pausing)) {
            kept.settle(
                registry.bytes()
                    + transaction.savepointBytes()
                    + (batch == null ? 0 : KeptMemory.ofTree(batch.bytes())));
          }
          return this;
        })
        .whenComplete((_, failure) -> {
          // After a COPY this is the turn of its last message.
          var _ = failure == null ? turn.complete(this) : turn.completeExceptionally(failure);
        });
    return handled;
  }

  private CompletableFuture<?> beforeMessage() {
    TallowException refusal = displaced;
    displaced = null;
    if (refusal != null) {
      return failedFuture(refusal);
    }
    if (batch == null || !batch.isFull()) {
      return completedFuture(this);
    }
    probe.send();
    return storeBatch();
  }

  private Work work() {
    if (copy != null) {
      return copy.isLarge() ? Work.LARGE_COPY : Work.SMALL_COPY;
    }
    if (batch != null) {
      return Work.BATCH;
    }
    return busy ? Work.STATEMENT : Work.NONE;
  }

  @Override
  public boolean giveWay(TallowException refusal) {
    if (busy || batch == null || batch.bytes() < LEAST_DISPLACED_BYTES) {
      return false;
    }
    batch.retract();
    displaced = new TallowException(refusal.code(), refusal.getMessage() + endBatch());
    return true;
  }

  @Override
  public long preparedBytes() {
    return KeptMemory.due(registry.preparedBytes());
  }

  @Override
  public long bytesOfWaitingCopy() {
    return copy == null ? 0 : copy.bytesWhileWaiting();
  }

  @Override
  public TallowException lastError(TallowException reason) {
    if (busy) {
      String text = copy == null ? reason.getMessage() : copy.breakOff(reason.getMessage());
      return new TallowException(
          reason.code(), text + "; earlier statements may have taken effect");
    }
    if (batch != null && batch.bytes() > 0) {
      batch.retract();
    }
    TallowException cause = displaced == null ? reason : displaced;
    return new TallowException(cause.code(), cause.getMessage() + endBatch() + transaction.fail());
  }

  private void fail(Throwable failure) {
    withheldTag = null;
    undescribed = null;
    String leftOut = endBatch();
    if (current != null) {
      registry.close(current);
    }
    // Only a return to a savepoint could make the other results readable again.
    if (!transaction.hasSavepoints()) {
      registry.endTransaction(false);
    }
    boolean isUndone = !transaction.hasChanges();
    replies.error(failure, leftOut + transaction.fail(), isUndone);
  }

  /** Comes before whatever could see the rows, and whenever the client waits for its replies. */
  private CompletableFuture<?> storeBatch() {
    return batch == null ? completedFuture(this) : batch.store().thenRun(this::endBatch);
  }

  private String endBatch() {
    if (batch == null) {
      return "";
    }
    String leftOut = batch.end();
    kept.drop(KeptMemory.ofTree(batch.bytes()));
    batch = null;
    return leftOut;
  }

  /** Stops the running statement, unless it is a change that is past its commit. */
  void cancel() {
    if (current != null) {
      current.cancel();
    }
    cursors.cancel();
    if (batch != null) {
      batch.cancel();
    }
    if (copy != null) {
      copy.cancel();
    }
  }

  void disconnected() {
    disconnected = true;
    cancel();
    if (copy != null) {
      copy.abandon();
    }
    if (!busy) {
      letGo();
    } else if (batch != null) {
      // A change that outlived its client could undo that client's next one (S9).
      batch.abandon();
    } else if (current != null) {
      current.abandon();
    }
  }

  private void letGo() {
    registry.closePortals();
    endBatch();
    transaction.abandon();
    memory.leave();
  }

  void ready() {
    skippingToSync = false;
    memory.leave();
    transaction.endUnlessInBlock();
    if (transaction.state() == Transaction.State.IDLE) {
      registry.endTransaction(true);
    }
    for (String name : REPORTED_SETTINGS) {
      String value = session.settings().get(name.toLowerCase(Locale.ROOT));
      if (!value.equals(reported.put(name, value))) {
        replies.parameterStatus(name, value);
      }
    }
    replies.readyForQuery(transaction.state());
    replies.flush();
  }

  private CompletableFuture<?> dispatch(Message message) {
    if (message.type() != 'S') {
      sendWithheldTag();
    }
    Portal described = undescribed;
    undescribed = null;
    if (message.type() == 'E') {
      Portal portal = portal(message.text());
      int mostRows = message.integer();
      CompletableFuture<?> ready = startQueriesBefore(portal.statement());
      if (described != null) {
        ready = ready.thenCompose(_ -> describeChange(described, described.equals(portal)));
      }
      return ready.thenCompose(_ -> executeOrDefer(portal, mostRows));
    }
    return described == null
        ? answer(message)
        : describeChange(described, false).thenCompose(_ -> answer(message));
  }

  /**
   * A driver may open a cursor by only binding a portal. Its query must not see the changes that
   * follow, so it starts before the first of them, as if it had been declared.
   */
  private CompletableFuture<?> startQueriesBefore(Statement next) {
    CompletableFuture<?> done = completedFuture(this);
    if (!(Cursors.changesRows(next) || next instanceof Definition)
        || transaction.state() == Transaction.State.FAILED) {
      return done;
    }
    for (Portal query : registry.unstartedQueries()) {
      done =
          done.thenCompose(_ -> storeBatch())
              .thenCompose(_ -> use(query).startEarly())
              .thenRun(() -> current = null);
    }
    return done;
  }

  private CompletableFuture<?> describeChange(Portal change, boolean runsNext) {
    return runsNext ? use(change).describe() : use(change).describeWithoutRunning(engine);
  }

  private void sendWithheldTag() {
    if (withheldTag != null) {
      replies.commandComplete(withheldTag);
      withheldTag = null;
    }
  }

  private void complete(String tag) {
    if (transaction.state() == Transaction.State.IDLE && !transaction.block().isEmpty()) {
      withheldTag = tag;
    } else {
      replies.commandComplete(tag);
    }
  }

  private CompletableFuture<?> answer(Message message) {
    switch (message.type()) {
      case 'Q' -> {
        String text = message.text();
        return storeBatch()
            .thenCompose(_ -> engine.parse(session, text))
            .thenCompose(all -> runAll(all, text))
            .thenCompose(_ -> commitImplicitBlock())
            .thenRun(this::sendWithheldTag);
      }
      case 'S' -> {
        return storeBatch().thenCompose(_ -> commitImplicitBlock()).thenRun(this::sendWithheldTag);
      }
      case 'H' -> {
        return storeBatch().thenCompose(_ -> watchRemovedRows());
      }
      case 'P' -> {
        return parse(message);
      }
      case 'D' -> {
        return message.character() == 'S'
            ? describe(registry.statement(message.text()))
            : describe(portal(message.text()));
      }
      case 'B' -> bind(message);
      case 'C' -> close(message);
      case 'X' -> replies.close();
      default -> {}
    }
    return completedFuture(this);
  }

  /** As in PostgreSQL, the statements of one text, or those up to a Sync, commit together. */
  private CompletableFuture<?> commitImplicitBlock() {
    if (transaction.state() != Transaction.State.IDLE) {
      return completedFuture(this);
    }
    if (transaction.block().isEmpty()) {
      return transaction.releaseLocks();
    }
    if (disconnected) {
      throw Session.cancelled();
    }
    var commit = new Prepared(new SessionCommand.Commit(false), lastDefinition, List.of(), 0);
    lastDefinition = "";
    return registry
        .keepHeldCursors(transaction.block())
        .thenCompose(_ ->
            use(new Portal(cursors, session, replies, commit, List.of(), List.of()))
                .ahead((own, _) -> transaction.commitBlock(own.backend(), null)))
        .thenCompose(_ -> transaction.releaseLocks());
  }

  /** A Flush lets the client see the reply to a TRUNCATE that commits only at the next Sync. */
  private CompletableFuture<?> watchRemovedRows() {
    if (transaction.state() != Transaction.State.IDLE || transaction.block().isEmpty()) {
      return completedFuture(this);
    }
    var watch = new Prepared(new SessionCommand.Empty(), lastDefinition, List.of(), 0);
    return use(new Portal(cursors, session, replies, watch, List.of(), List.of()))
        .ahead((own, _) -> transaction.block().watchRemovedRows(own.backend()));
  }

  private CompletableFuture<?> runAll(List<Statement> statements, String text) {
    registry.closePortal("");
    if (statements.size() > 1) {
      transaction.beginImplicitBlock();
    }
    if (statements.stream().anyMatch(Definition.InBlock.class::isInstance)) {
      transaction.expectDefinition();
    }
    return runEach(statements.iterator(), text);
  }

  private CompletableFuture<?> runEach(Iterator<Statement> statements, String text) {
    sendWithheldTag();
    Prepared prepared = new Prepared(statements.next(), text, List.of(), 0);
    Portal portal = new Portal(cursors, session, replies, prepared, List.of(), List.of());
    CompletableFuture<?> ready = startQueriesBefore(portal.statement()).thenRun(() -> use(portal));
    if (prepared.returnsRows()) {
      ready = ready.thenCompose(_ -> portal.describe());
    }
    CompletableFuture<?> done = ready.thenCompose(_ -> execute(portal, 0));
    return statements.hasNext()
        ? done.thenCompose(_ -> gate.isShut() ? replies.drainedIfFull() : replies.drained())
            .thenCompose(_ -> runEach(statements, text))
        : done;
  }

  private CompletableFuture<?> parse(Message message) {
    kept.add(KeptMemory.ofStatement(message.length()));
    String name = message.text();
    String sql = message.text();
    List<Integer> types = new ArrayList<>();
    for (int count = message.unsignedShort(); count > 0; count--) {
      types.add(message.integer());
    }
    return engine
        .parse(session, sql)
        .thenAccept(statements -> {
          Statement statement = SqlEngine.only(statements);
          transaction.requireUsableFor(statement);
          registry.add(name, new Prepared(statement, sql, types, message.length()));
          if (batch != null) {
            batch.notePrepared(name);
          }
          replies.acknowledge(Replies.PARSE_COMPLETE);
        });
  }

  private void bind(Message message) {
    kept.add(KeptMemory.ofPortal(message.length()));
    String portalName = message.text();
    Prepared prepared = registry.statement(message.text());
    transaction.requireUsableFor(prepared.statement());
    List<Boolean> formats = message.formats();
    int count = message.unsignedShort();
    if (formats.size() > 1 && formats.size() != count) {
      throw Message.violation("bind message has the wrong number of parameter formats");
    }
    List<Argument> arguments = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      arguments.add(prepared.argument(i, message.value(), Message.isBinary(formats, i)));
    }
    Portal portal = new Portal(cursors, session, replies, prepared, arguments, message.formats());
    registry.add(portalName, portal);
    replies.acknowledge(Replies.BIND_COMPLETE);
  }

  private CompletableFuture<?> describe(Prepared prepared) {
    return descriptionOf(prepared)
        .thenCompose(first -> {
          if (first.settled().isEmpty()) {
            return completedFuture(first);
          }
          prepared.settle(first);
          return descriptionOf(prepared);
        })
        .thenAccept(description -> {
          kept.add(
              KeptMemory.ofColumns(
                  description.columns().size() + prepared.parameterCount(description)));
          replies.parameterDescription(prepared.adopt(description));
          replies.rowDescription(description.columns(), List.of());
        });
  }

  private CompletableFuture<Description> descriptionOf(Prepared prepared) {
    Session describing = session.forStatement(prepared.text());
    return describing
        .backend()
        .step(() ->
            prepared.statement() instanceof SessionCommand.Fetch fetch && !fetch.move()
                ? cursors.describe(fetch)
                : engine.describe(describing, prepared.statement(), prepared.declaredArguments()))
        .whenComplete((_, _) -> describing.backend().close());
  }

  private Portal portal(String name) {
    Portal portal = registry.findPortal(name);
    transaction.requireUsableFor(portal == null ? null : portal.statement());
    if (portal == null) {
      throw new TallowException(ErrorCode.UNKNOWN_OBJECT, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  private CompletableFuture<?> describe(Portal portal) {
    if (portal.changesWhenDescribed()) {
      return storeBatch().thenRun(() -> undescribed = portal);
    }
    return portal.returnsRows()
        ? storeBatch().thenCompose(_ -> use(portal).describe())
        : portal.describe();
  }

  private CompletableFuture<?> executeOrDefer(Portal portal, int mostRows) {
    if (Modifications.withUniqueIndexes(session, portal.statement()) instanceof Modification) {
      return storeBatch().thenCompose(_ -> execute(portal, mostRows));
    }
    if (portal.statement() instanceof Statement.Insert insert && portal.isOpen()) {
      return cursors
          .hideFromOpenResults(insert)
          .thenCompose(_ -> defer(portal, new ListedRows(insert, null)));
    }
    if (!(portal.statement() instanceof Statement.InsertQuery insert) || !portal.isOpen()) {
      return storeBatch().thenCompose(_ -> execute(portal, mostRows));
    }
    return cursors.hideFromOpenResults(insert).thenCompose(_ -> defer(portal, insert));
  }

  private CompletableFuture<?> defer(Portal portal, Statement.InsertQuery insert) {
    CompletableFuture<Optional<ListedRows>> values =
        insert.listsValues()
            ? use(portal)
                .ahead((own, arguments) ->
                    engine.asValues(
                        own,
                        insert,
                        arguments,
                        batch == null ? Context.clock(own) : batch.nextNow(),
                        table -> batch != null && batch.mayWrite(table)))
            : completedFuture(Optional.empty());
    return values.thenCompose(row -> {
      CompletableFuture<?> done =
          row.isPresent()
              ? defer(portal, row.get())
              : portal.executeIn(batchFor(portal.batchBytes()), insert);
      return done;
    });
  }

  private CompletableFuture<?> defer(Portal portal, ListedRows listed) {
    return portal.executeIn(batchFor(portal.batchBytes(listed.insert())), listed);
  }

  private InsertBatch batchFor(long moreBytes) {
    batch = batch != null ? batch : new InsertBatch(engine, session, replies, registry);
    memory.enlist(this);
    kept.add(KeptMemory.ofTree(moreBytes));
    return batch;
  }

  private CompletableFuture<?> copyIn(Statement.CopyIn statement, String text) {
    Session own = session.forStatement(text);
    return own.backend()
        .step(() -> engine.beginCopy(own, statement))
        .thenCompose(load -> receive(own, load, statement.format()))
        .whenComplete((_, _) -> {
          copy = null;
          own.backend().close();
        })
        .thenAccept(rows -> complete("COPY " + rows));
  }

  private CompletableFuture<Long> receive(Session own, Load load, CopyFormat format) {
    CopyIn begun;
    try {
      begun = new CopyIn(own, load, format, probe);
    } catch (TallowException refusal) {
      throw load.abandon(refusal);
    }
    copy = begun;
    own.backend().interruption().thenAccept(begun::stop);
    replies.beginCopy(Replies.COPY_IN, format, load.columns().size());
    replies.flush();
    if (disconnected) {
      begun.stop(Session.cancelled());
    } else {
      turn.complete(this);
    }
    return begun.outcome();
  }

  private CompletableFuture<?> execute(Portal portal, int mostRows) {
    if (disconnected) {
      throw Session.cancelled();
    }
    if (portal.statement() instanceof Statement.CopyIn statement) {
      return cursors
          .hideFromOpenResults(statement)
          .thenCompose(_ -> copyIn(statement, portal.text()));
    }
    if (portal.statement() instanceof Definition.InBlock
        && transaction.state() == Transaction.State.IDLE) {
      transaction.expectDefinition();
      lastDefinition = portal.text();
    }
    boolean hadFailed = transaction.state() == Transaction.State.FAILED;
    return use(portal)
        .execute(mostRows > 0 ? mostRows : Long.MAX_VALUE)
        .thenAccept(tag -> {
          tag.ifPresentOrElse(this::complete, () -> replies.acknowledge(Replies.PORTAL_SUSPENDED));
          registry.follow(portal.statement(), hadFailed, transaction.savepointCount());
        });
  }

  private Portal use(Portal portal) {
    current = portal;
    return portal;
  }

  private void close(Message message) {
    if (message.character() == 'S') {
      registry.closeStatement(message.text());
    } else {
      registry.closePortal(message.text());
    }
    replies.acknowledge(Replies.CLOSE_COMPLETE);
  }
}
