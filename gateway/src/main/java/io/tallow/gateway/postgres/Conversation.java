package io.tallow.gateway.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Session;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The simple and the extended query protocols, for one session. */
final class Conversation implements Stage {
  private static final List<String> REPORTED_SETTINGS =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "integer_datetimes",
          "IntervalStyle",
          "server_encoding",
          "server_version",
          "standard_conforming_strings",
          "TimeZone");

  private final SqlEngine engine;
  private final Session session;
  private final Replies replies;
  private final Registry registry = new Registry();
  private final Map<String, String> reported = new HashMap<>();
  private @Nullable Portal current;
  private boolean skippingToSync;

  Conversation(SqlEngine engine, Session session, Replies replies) {
    this.engine = engine;
    this.session = session;
    this.replies = replies;
  }

  @Override
  public CompletableFuture<Conversation> handle(Message message) {
    char type = message.type();
    if ("QPBDECHSX".indexOf(type) < 0) {
      throw Message.violation("unsupported message type " + (int) type);
    }
    if (skippingToSync && type != 'S' && type != 'X') {
      return completedFuture(this);
    }
    return completedFuture(message)
        .thenCompose(this::dispatch)
        .handle((_, failure) -> {
          if (failure != null && current != null) {
            registry.close(current);
          }
          current = null;
          if (failure != null) {
            replies.error(failure);
            skippingToSync = type != 'Q';
          }
          if (type == 'Q' || type == 'S') {
            ready();
          } else if (failure != null || type == 'H') {
            replies.flush();
          }
          return this;
        });
  }

  /** Stops the running query. A change cannot be taken back, so it runs to its end. */
  void cancel() {
    if (current != null) {
      current.cancel();
    }
  }

  void disconnected() {
    cancel();
    registry.closePortals();
  }

  void ready() {
    skippingToSync = false;
    if (!session.inTransaction()) {
      registry.closePortals();
    }
    for (String name : REPORTED_SETTINGS) {
      String value = session.settings().get(name.toLowerCase(Locale.ROOT));
      if (!value.equals(reported.put(name, value))) {
        replies.parameterStatus(name, value);
      }
    }
    replies.readyForQuery(session.inTransaction());
    replies.flush();
  }

  private CompletableFuture<?> dispatch(Message message) {
    switch (message.type()) {
      case 'Q' -> {
        return engine.parse(session, message.text()).thenCompose(all -> runEach(all.iterator()));
      }
      case 'P' -> {
        return parse(message);
      }
      case 'D' -> {
        return message.character() == 'S'
            ? describe(registry.statement(message.text()))
            : use(registry.portal(message.text())).describe();
      }
      case 'E' -> {
        return execute(registry.portal(message.text()), message.integer());
      }
      case 'B' -> bind(message);
      case 'C' -> close(message);
      case 'X' -> replies.close();
      default -> {}
    }
    return completedFuture(this);
  }

  private CompletableFuture<?> runEach(Iterator<Statement> statements) {
    Prepared prepared = new Prepared(statements.next(), List.of(), 0);
    Portal portal = use(new Portal(engine, session, replies, prepared, List.of(), List.of()));
    CompletableFuture<?> done =
        prepared.returnsRows()
            ? portal.describe().thenCompose(_ -> execute(portal, 0))
            : execute(portal, 0);
    return statements.hasNext()
        ? done.thenCompose(_ -> replies.drained()).thenCompose(_ -> runEach(statements))
        : done;
  }

  private CompletableFuture<?> parse(Message message) {
    String name = message.text();
    String sql = message.text();
    List<Integer> types = new ArrayList<>();
    for (int count = message.unsignedShort(); count > 0; count--) {
      types.add(message.integer());
    }
    return engine
        .parse(session, sql)
        .thenAccept(statements -> {
          registry.add(name, new Prepared(SqlEngine.only(statements), types, message.length()));
          replies.acknowledge(Replies.PARSE_COMPLETE);
        });
  }

  private void bind(Message message) {
    String portalName = message.text();
    Prepared prepared = registry.statement(message.text());
    List<Boolean> formats = message.formats();
    int count = message.unsignedShort();
    if (formats.size() > 1 && formats.size() != count) {
      throw Message.violation("bind message has the wrong number of parameter formats");
    }
    List<Argument> arguments = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      arguments.add(prepared.argument(i, message.value(), Message.isBinary(formats, i)));
    }
    Portal portal = new Portal(engine, session, replies, prepared, arguments, message.formats());
    registry.add(portalName, portal);
    replies.acknowledge(Replies.BIND_COMPLETE);
  }

  private CompletableFuture<?> describe(Prepared prepared) {
    Session describing = session.forStatement();
    return engine
        .describe(describing, prepared.statement(), prepared.declaredArguments())
        .whenComplete((_, _) -> describing.backend().close())
        .thenAccept(description -> {
          replies.parameterDescription(prepared.adopt(description));
          replies.rowDescription(description.columns(), List.of());
        });
  }

  private CompletableFuture<?> execute(Portal portal, int mostRows) {
    switch (portal.statement()) {
      case SessionCommand.Deallocate(String name) when name != null ->
          registry.closeStatement(name);
      case SessionCommand.Deallocate _ -> registry.closeStatements();
      case SessionCommand.ResetAll reset when reset.andStatements() -> registry.closeStatements();
      default -> {}
    }
    return use(portal).execute(mostRows > 0 ? mostRows : Long.MAX_VALUE);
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
