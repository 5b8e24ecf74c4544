package io.tallow.gateway.postgres;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.tallow.gateway.connection.Places;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sets up clients' connections, and lets one connection cancel another's query. Use one loop. */
public final class PostgresServer extends ChannelInitializer<Channel> {
  private static final int MOST_CONNECTIONS = 2000;

  /** Who may connect. */
  public interface Doorkeeper {
    /** Fails with UNAUTHENTICATED if a token is needed and this one is not valid. */
    CompletableFuture<Backend> open(@Nullable String token);
  }

  final SqlEngine engine;
  final Doorkeeper doorkeeper;
  final boolean needsToken;
  private final MemoryBudget buffers;
  private final @Nullable SslContext tls;
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Runnable> cancellers = new HashMap<>();
  private final Places places = new Places(MOST_CONNECTIONS);

  /** With a TLS context, clients that do not use it are refused. */
  public PostgresServer(
      SqlEngine engine,
      Doorkeeper doorkeeper,
      boolean needsToken,
      MemoryBudget buffers,
      @Nullable SslContext tls) {
    this.buffers = buffers;
    this.engine = engine;
    this.doorkeeper = doorkeeper;
    this.needsToken = needsToken;
    this.tls = tls;
  }

  @Override
  protected void initChannel(Channel channel) {
    MessageDecoder decoder = new MessageDecoder(tls);
    var connection =
        new Connection(
            channel,
            decoder,
            places.enter(channel),
            buffers,
            own -> new Login(this, own, decoder, channel));
    channel.pipeline().addLast(connection.intake(), decoder, connection);
  }

  /** Returns the secret by which the action can be run, for as long as the channel is open. */
  long allowCancel(Channel channel, Runnable cancel) {
    long key = random.nextLong() & Long.MAX_VALUE;
    cancellers.put(key, cancel);
    channel.closeFuture().addListener(_ -> cancellers.remove(key));
    return key;
  }

  void cancel(long key) {
    Runnable cancel = cancellers.get(key);
    if (cancel != null) {
      cancel.run();
    }
  }
}
