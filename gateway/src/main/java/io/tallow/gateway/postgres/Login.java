package io.tallow.gateway.postgres;

import io.netty.channel.Channel;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import io.tallow.sql.syntax.Errors;
import io.tallow.wire.netty.Sockets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The startup message and the password, which is a token. The user name grants nothing. */
final class Login implements Stage {
  private static final int CANCEL_REQUEST = 80877102;
  private static final int MAJOR_VERSION = 3;
  private static final int SECONDS_TO_LOG_IN = 30;

  private final PostgresServer server;
  private final Connection connection;
  private final MessageDecoder decoder;
  private final Channel channel;
  private final Replies replies;
  private final Future<?> deadline;
  private final Map<String, String> parameters = new LinkedHashMap<>();

  Login(PostgresServer server, Connection connection, MessageDecoder decoder, Channel channel) {
    this.connection = connection;
    this.server = server;
    this.decoder = decoder;
    this.channel = channel;
    this.replies = new Replies(channel);
    this.deadline =
        channel.eventLoop().schedule(() -> channel.close(), SECONDS_TO_LOG_IN, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> deadline.cancel(false));
  }

  static boolean isExtension(String parameter) {
    return parameter.startsWith("_pq_.");
  }

  @Override
  public CompletableFuture<? extends Stage> handle(Message startup) {
    int version = startup.integer();
    if (version == CANCEL_REQUEST) {
      // The driver waits for the close, so that the cancel cannot hit its next statement.
      return server
          .keys
          .cancel(startup.longInteger())
          .thenApply(_ -> {
            channel.close();
            return this;
          });
    }
    if (version >>> 16 != MAJOR_VERSION) {
      throw Errors.unsupported("a protocol version other than 3");
    }
    if (decoder.lacksRequiredTls()) {
      throw new TallowException(
          ErrorCode.UNAUTHENTICATED, "this server needs TLS: connect with sslmode=verify-full");
    }
    for (String name = startup.text(); !name.isEmpty(); name = startup.text()) {
      parameters.put(name, startup.text());
    }
    List<String> extensions = parameters.keySet().stream().filter(Login::isExtension).toList();
    if (version != MAJOR_VERSION << 16 || !extensions.isEmpty()) {
      replies.negotiateVersion(MAJOR_VERSION << 16, extensions);
    }
    if (!server.needsToken) {
      return open(null);
    }
    replies.askForPassword();
    replies.flush();
    return CompletableFuture.<Stage>completedFuture(this::password);
  }

  private CompletableFuture<? extends Stage> password(Message message) {
    if (message.type() != 'p') {
      throw new TallowException(ErrorCode.UNAUTHENTICATED, "expected a token as the password");
    }
    return open(message.text());
  }

  private CompletableFuture<? extends Stage> open(@Nullable String token) {
    return server.doorkeeper.open(token).thenApply(this::start);
  }

  private Conversation start(Backend backend) {
    channel.closeFuture().addListener(_ -> backend.close());
    // By the token alone, so that an operator can still reach a database that has all the places.
    connection.place().takeFor(backend.reserve(null).tenant());
    // The database need not exist: the client may be about to create it.
    Session session = new Session(backend, parameters.get("database"));
    session.setReadsMicroseconds();
    // Its locks would hold up other clients.
    Sockets.closeWhenPeerVanishes(channel, () -> !session.transaction().locks().isEmpty());
    StartupSettings.apply(parameters, session.settings());
    deadline.cancel(false);
    Reservation memory = backend.reserve(session.database());
    channel.closeFuture().addListener(_ -> memory.close());
    Seniority.Account account = server.seniority.new Account(memory);
    decoder.loggedIn(account);
    connection.loggedIn(memory);
    Conversation conversation = new Conversation(server.engine, session, channel, replies, account);
    channel.closeFuture().addListener(_ -> conversation.disconnected());
    long key = server.keys.add(conversation::cancel);
    channel.closeFuture().addListener(_ -> server.keys.remove(key));
    session.settings().setProcessId((int) (key >> Integer.SIZE));
    replies.authenticated(key);
    conversation.ready();
    return conversation;
  }
}
