package io.tallow.wire.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CallFailure.Kind;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Network.Handler;
import io.tallow.wire.runtime.Stamp;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's calls: over TCP to other processes, and as plain objects within this one. */
public final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  /** More than a small cluster needs, where a failover should find every connection open. */
  private static final int CONNECTIONS_ALWAYS_KEPT = 64;

  private static final Duration IDLE_LIMIT = Duration.ofMinutes(5);

  private static final long IDLE_SEARCH_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private final Transport transport;
  private final NettyLoop loop;
  private final SharedReplies sharedReplies;
  private final UnsentReplies unsentReplies;
  private final KeepAlives keepAlives;

  private final Address address;
  private final ConnectionSharing sharing = new ConnectionSharing();

  private final Map<Lane, Outbound> connections = new HashMap<>();

  /** The lanes whose calls went to a stand-in when their last connection closed. */
  private final Set<Lane> unopened = new HashSet<>();

  private long lookedForIdleAt = System.nanoTime();

  private @Nullable InetSocketAddress source;
  private volatile @Nullable Handler handler;
  private volatile @Nullable NettyNetwork forAppends;

  /** It spells its comparison out for the same reason as {@link Address}. */
  private record Lane(Address to, Traffic traffic) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Lane lane && traffic == lane.traffic && to.equals(lane.to);
    }

    @Override
    public int hashCode() {
      return 31 * to.hashCode() + traffic.hashCode();
    }
  }

  NettyNetwork(Transport transport, NettyLoop loop, Address address, long mostUnsentBytes) {
    this.unsentReplies = new UnsentReplies(mostUnsentBytes);
    this.transport = transport;
    this.loop = loop;
    this.sharedReplies = new SharedReplies(loop);
    this.keepAlives = new KeepAlives(loop);
    this.address = address;
  }

  UnsentReplies unsentReplies() {
    return unsentReplies;
  }

  SharedReplies sharedReplies() {
    return sharedReplies;
  }

  /** Opens this node's port on an interface, and blocks until it is open. Not for the loop. */
  public void listen(String interfaceName) throws IOException {
    ChannelFuture bound =
        Sockets.server(loop)
            .handler(sharing)
            .childHandler(acceptor())
            .bind(interfaceName, address.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String cause = Objects.toString(bound.cause().getMessage(), "unknown host");
      throw new IOException(
          "cannot listen on " + interfaceName + ":" + address.port() + ": " + cause, bound.cause());
    }
  }

  /**
   * Has its calls leave from its own host's address, which must be a local one in numbers. A
   * firewall can then tell apart hosts that share a machine. Call it before any call.
   */
  public NettyNetwork fromOwnAddress() {
    source = new InetSocketAddress(InetAddress.ofLiteral(address.host()), 0);
    return this;
  }

  /** Prepares an accepted connection to be run by this network's loop. */
  ChannelInitializer<Channel> acceptor() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        transport.credentials().ifPresent(tls -> tls.secureInbound(channel));
        channel.pipeline().addLast(new Doorway(transport, NettyNetwork.this));
      }
    };
  }

  void shareConnectionsWith(List<NettyNetwork> helpers) {
    sharing.setHelpers(helpers);
  }

  @Override
  public Stamp stamp() {
    return transport.stamp();
  }

  @Override
  public void serve(Handler handler) {
    this.handler = handler;
    transport.register(address, this);
  }

  @Override
  public void serveAppends(Loop appendLoop, Handler appendHandler) {
    NettyNetwork apart = transport.network((NettyLoop) appendLoop, address);
    apart.handler = appendHandler;
    forAppends = apart;
  }

  @Nullable NettyNetwork forAppends() {
    return forAppends;
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    NettyNetwork neighbour = transport.neighbour(to);
    if (neighbour != null) {
      NettyNetwork apart = Traffic.of(request) == Traffic.APPENDS ? neighbour.forAppends : null;
      return handOver(apart == null ? neighbour : apart, request, timeout);
    }
    if (to.host().equals(Transport.IN_PROCESS)) {
      CompletableFuture<R> reply = new CompletableFuture<>();
      loop.execute(() -> reply.completeExceptionally(new CallFailure(Kind.UNSENT, to)));
      return reply;
    }
    long now = loop.nanoTime();
    var reply = new Destination.Reply<R>();
    Outbound connection = connection(new Lane(to, Traffic.of(request)));
    return reply.of(
        request, connection.call(request, now, Destination.deadline(now, timeout), reply));
  }

  @Override
  public Destination destination(Address to) {
    Destination inProcess = Network.super.destination(to);
    return new Destination() {
      private final Map<Traffic, Outbound> open = new EnumMap<>(Traffic.class);

      @Override
      public <R> Sent send(Request<R> request, long now, long deadline, Receiver<R> receiver) {
        Traffic traffic = Traffic.of(request);
        Outbound connection = open.get(traffic);
        if (connection == null || connection.isClosed()) {
          if (isInProcess(to)) {
            return inProcess.send(request, now, deadline, receiver);
          }
          connection = connection(new Lane(to, traffic));
          open.put(traffic, connection);
        }
        return connection.call(request, now, deadline, receiver);
      }
    };
  }

  private boolean isInProcess(Address node) {
    return transport.neighbour(node) != null || node.host().equals(Transport.IN_PROCESS);
  }

  @Override
  public void connect(Address to) {
    if (!isInProcess(to)) {
      connection(new Lane(to, Traffic.USUAL));
    }
  }

  private Outbound connection(Lane lane) {
    Outbound connection = connections.get(lane);
    if (connection == null) {
      if (loop.nanoTime() - lookedForIdleAt > IDLE_SEARCH_GAP_NANOS) {
        closeIdle(CONNECTIONS_ALWAYS_KEPT, IDLE_LIMIT);
      }
      connection =
          new Outbound(
              transport,
              loop,
              lane.to(),
              lane.traffic(),
              keepAlives,
              () -> closed(lane),
              () -> standInFor(lane));
      connections.put(lane, connection);
      connection.open(source, unopened.remove(lane));
    }
    connection.noteUse();
    return connection;
  }

  private void closed(Lane lane) {
    if (!Objects.requireNonNull(connections.remove(lane)).wasGreeted()
        && standInFor(lane) != null) {
      unopened.add(lane);
    }
  }

  private @Nullable Outbound standInFor(Lane lane) {
    Outbound usual =
        lane.traffic() == Traffic.BULK ? connections.get(new Lane(lane.to(), Traffic.USUAL)) : null;
    return usual != null && usual.wasGreeted() ? usual : null;
  }

  /** Without this, a node would in the end be connected to all that it has ever called. */
  void closeIdle(int kept, Duration idleLimit) {
    lookedForIdleAt = loop.nanoTime();
    connections.values().stream()
        .sorted(Comparator.comparingLong(Outbound::usedAt))
        .limit(Math.max(0, connections.size() - kept))
        .takeWhile(connection -> lookedForIdleAt - connection.usedAt() >= idleLimit.toNanos())
        .toList()
        .forEach(Outbound::closeUnlessCalling);
  }

  int countConnections() {
    return connections.size();
  }

  /**
   * Asks a node of any cluster, and of any release, what it says of itself. It uses the connection
   * for calls, so asking again adds no handshake for a node that is slow to answer the first.
   */
  public CompletableFuture<Hello> greet(Address of) {
    return connection(new Lane(of, Traffic.USUAL)).greeting();
  }

  NettyLoop loop() {
    return loop;
  }

  boolean isServing() {
    return handler != null;
  }

  CompletableFuture<?> handle(Request<?> request) {
    try {
      return Objects.requireNonNull(handler).handle(request);
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Turns a handler's failure into what its caller sees. A bug's stack is logged where it is. */
  static TallowException forCaller(@Nullable Throwable failure) {
    Throwable cause =
        failure == null
            ? new IllegalStateException("a handler replied with null")
            : TallowException.unwrap(failure);
    if (!(cause instanceof TallowException || cause instanceof CallFailure)) {
      LOG.error("a request failed unexpectedly", cause);
    }
    return TallowException.of(cause);
  }

  private <R> CompletableFuture<R> handOver(NettyNetwork to, Request<R> request, Duration timeout) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    Loop.Timer timer =
        loop.schedule(
            timeout,
            () -> reply.completeExceptionally(new CallFailure(Kind.TIMED_OUT, to.address)));
    to.loop.execute(() -> {
      CompletableFuture<?> answer = to.handle(request);
      if (request.cancellable() && !answer.isDone()) {
        reply.whenComplete((_, failure) -> {
          if (failure != null) {
            to.loop.execute(() -> answer.cancel(false));
          }
        });
      }
      answer.whenComplete(
          (value, failure) -> loop.execute(() -> finish(reply, timer, value, failure)));
    });
    return reply;
  }

  @SuppressWarnings("unchecked") // A handler answers a Request<R> with an R.
  private static <R> void finish(
      CompletableFuture<R> reply,
      Loop.Timer timer,
      @Nullable Object value,
      @Nullable Throwable failure) {
    timer.cancel();
    if (reply.isDone()) {
      return;
    }
    if (value == null) {
      reply.completeExceptionally(forCaller(failure));
    } else {
      reply.complete((R) value);
    }
  }
}
