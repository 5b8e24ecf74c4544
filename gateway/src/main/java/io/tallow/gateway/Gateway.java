package io.tallow.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.tallow.gateway.alerts.Alerts;
import io.tallow.gateway.console.ConsoleEndpoints;
import io.tallow.gateway.endpoints.ClockEndpoints;
import io.tallow.gateway.endpoints.FlushEndpoints;
import io.tallow.gateway.endpoints.HandshakeEndpoints;
import io.tallow.gateway.endpoints.IdempotencyKeys;
import io.tallow.gateway.endpoints.InfluxQlEndpoint;
import io.tallow.gateway.endpoints.ProcedureEndpoints;
import io.tallow.gateway.endpoints.SqlEndpoint;
import io.tallow.gateway.endpoints.TokenEndpoints;
import io.tallow.gateway.endpoints.WriteEndpoints;
import io.tallow.gateway.http.BrowserGuard;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpServer;
import io.tallow.gateway.http.WarmUp;
import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.postgres.PostgresServer;
import io.tallow.gateway.query.Backends;
import io.tallow.gateway.query.Latencies;
import io.tallow.gateway.query.Resources;
import io.tallow.gateway.query.SpillSpace;
import io.tallow.gateway.query.Statements;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.SqlLimits;
import io.tallow.wire.Address;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.Sockets;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A gateway node. One loop runs its clients' sockets, their statements and the router; parsing and
 * large sorts go to the loop's workers. Closing the loop stops it.
 */
public final class Gateway {
  /**
   * Requests' bodies and batches get a third of the heap, and so do queries. Connections get half
   * as much, mostly outside the heap.
   */
  private static final int HEAP_PER_BUDGET = 3;

  /** All of a gateway's alarms are listed in one message. */
  private static final long MOST_BYTES_OF_ALARMS = 128 << 20;

  private final Loop loop;
  private final GatewayConfig config;
  private final List<Address> coordinators;
  private final Resources resources;

  /** For what waits in clients' connections: bytes not yet decoded, and unread replies. */
  private final MemoryBudget buffers;

  private final Latencies latencies;
  private final Statements statements;
  private final Router router;
  private final Authenticator authenticator;
  private final Writer writer;
  private final SpillSpace spills;
  private final Backends backends;
  private final MemoryBudget alarms;
  private final Alerts alerts;
  private final SqlEngine engine = new SqlEngine(SqlLimits.DEFAULT);
  private final HttpServer http;
  private final StallGuard stalls;
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();
  final Endpoints endpoints = new Endpoints();

  public Gateway(
      Loop loop,
      Network network,
      Volume volume,
      NodeIdentity self,
      List<Address> coordinators,
      GatewayConfig config) {
    this.loop = loop;
    this.config = config;
    this.coordinators = coordinators;
    stalls = new StallGuard(loop);
    router = new Router(loop, network, self, coordinators);
    int cores = config.cores();
    var door = new Door(loop, cores);
    long budget = config.memoryBytes() / HEAP_PER_BUDGET;
    writer = new Writer(router, door, budget / 2);
    latencies = new Latencies(router);
    writer.counts().tell(latencies::stored);
    var workers = new SharedWorkers(loop, cores);
    authenticator = new Authenticator(router.mirror(), config.rootToken());
    var bodies =
        new MemoryBudget("a gateway's memory for request bodies", budget, ErrorCode.TOO_LARGE);
    var queries =
        new MemoryBudget("a gateway's memory for queries", budget, ErrorCode.LIMIT_EXCEEDED);
    buffers =
        new MemoryBudget(
            "a gateway's memory for connections", budget / 2, ErrorCode.LIMIT_EXCEEDED);
    resources = new Resources(door, workers, bodies, queries);
    statements = new Statements(router, latencies, config.slowQuery());
    spills = new SpillSpace(loop, volume);
    backends = new Backends(router, writer, authenticator, resources, statements, spills);

    alarms =
        new MemoryBudget(
            "a gateway's memory for alarms",
            Math.min(budget / 4, MOST_BYTES_OF_ALARMS),
            ErrorCode.LIMIT_EXCEEDED);
    alerts =
        new Alerts(
            router, engine, backends, alarms, volume, config.alertmanagers(), config.clusterId());
    new WriteEndpoints(router.loop(), writer, workers, latencies).addTo(endpoints);
    new HandshakeEndpoints(this::wantsClients).addTo(endpoints);
    new InfluxQlEndpoint(router, engine, backends).addTo(endpoints);
    var keys = new IdempotencyKeys(config.keepResults());
    new SqlEndpoint(engine, backends, keys).addTo(endpoints);
    new FlushEndpoints(router).addTo(endpoints);
    new ProcedureEndpoints(router, keys).addTo(endpoints);
    new TokenEndpoints(router).addTo(endpoints);
    new ClockEndpoints(router).addTo(endpoints);
    new ConsoleEndpoints(router).addTo(endpoints);
    boolean localOnly =
        !authenticator.needsToken() && config.http().getAddress().isLoopbackAddress();

    http =
        new HttpServer(
            loop,
            resources,
            buffers,
            endpoints,
            new BrowserGuard(localOnly),
            authenticator,
            config.clientTls());
    http.keepClientsWhile(router::keepsClient);
  }

  /**
   * Warms up, joins the cluster and opens the ports. Call it from outside the loop.
   *
   * @param sockets the gateway's own loop
   */
  public void start(NettyLoop sockets) throws IOException {
    loop.workers().execute(engine::warmUp);
    HttpServer inner = CompletableFuture.supplyAsync(this::warmUp, loop).join();
    loop.execute(this::join);
    CompletableFuture.completedFuture(router)
        .thenComposeAsync(_ -> OwnersAwaited.by(router, coordinators), loop)
        .join();
    loop.execute(stalls::start);
    loop.execute(() -> new Drill(router, writer, inner).start());
    listen(sockets, config.http(), http);
    listen(
        sockets,
        config.postgres(),
        new PostgresServer(
            engine,
            backends::open,
            backends.needsToken(),
            statements.sessionKeys(),
            buffers,
            config.clientTls()));
  }

  /** Starts all that needs no port, which is all that the simulator runs. Call it on the loop. */
  public void join() {
    router.start();
    authenticator.start(loop);
  }

  /** Sets up a client's HTTP connection. */
  public ChannelHandler http() {
    return http;
  }

  public Router router() {
    return router;
  }

  /**
   * Fails its health check for a while, then takes no more connections, and completes when all HTTP
   * requests are answered. Any thread.
   */
  public CompletableFuture<?> drain() {
    return CompletableFuture.completedFuture(http)
        .thenComposeAsync(
            _ -> CompletableFuture.allOf(http.giveNotice(), alerts.prepareToStop()), loop)
        .thenCompose(_ -> {
          listeners.forEach(Channel::close);
          return http.drain();
        });
  }

  private boolean wantsClients() {
    return isReady() && !http.isStopping() && router.isFit();
  }

  /** Whether the catalog is loaded, and its tokens can be trusted. Any thread may ask. */
  public boolean isReady() {
    return router.mirror().isLoaded() && authenticator.isReady();
  }

  /** Call it on the loop. */
  public List<Metric> metrics() {
    List<Metric> metrics = new ArrayList<>(writer.counts().metrics());
    metrics.addAll(latencies.metrics());
    metrics.addAll(resources.metrics());
    metrics.add(Resources.held("connections", buffers));
    metrics.add(statements.refusals());
    metrics.add(spills.metric());
    metrics.add(Resources.held("alarms", alarms));
    metrics.addAll(alerts.metrics());
    return metrics;
  }

  /** Gives the server that it has used, which is on no port and asks for no token. */
  private HttpServer warmUp() {
    var onlySql = new Endpoints();
    new SqlEndpoint(engine, backends, new IdempotencyKeys(config.keepResults())).addTo(onlySql);
    var anyone = new Authenticator(router.mirror(), null);
    var inner =
        new HttpServer(loop, resources, buffers, onlySql, new BrowserGuard(true), anyone, null);
    WarmUp.run(inner, loop);
    return inner;
  }

  private void listen(NettyLoop sockets, InetSocketAddress address, ChannelHandler initializer)
      throws IOException {
    ChannelFuture bound =
        Sockets.listener(sockets)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(stalls.guarding(initializer))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + bound.cause().getMessage());
    }
    listeners.add(bound.channel());
  }
}
