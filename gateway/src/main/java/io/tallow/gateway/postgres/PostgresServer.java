package io.tallow.gateway.postgres;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.tallow.gateway.connection.ConnectionLimiter;
import io.tallow.gateway.query.SessionKeys;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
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
  final SessionKeys keys;
  final Seniority seniority = new Seniority();
  private final MemoryBudget buffers;
  private final @Nullable SslContext tls;
  private final ConnectionLimiter places = new ConnectionLimiter(MOST_CONNECTIONS);

  /** With a TLS context, clients that do not use it are refused. */
  public PostgresServer(
      SqlEngine engine,
      Doorkeeper doorkeeper,
      boolean needsToken,
      SessionKeys keys,
      MemoryBudget buffers,
      @Nullable SslContext tls) {
    this.buffers = buffers;
    this.engine = engine;
    this.doorkeeper = doorkeeper;
    this.needsToken = needsToken;
    this.keys = keys;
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
}
