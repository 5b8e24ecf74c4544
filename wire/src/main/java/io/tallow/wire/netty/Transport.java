package io.tallow.wire.netty;

import io.netty.handler.codec.DecoderException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.runtime.Stamp;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the nodes of one process share: their cluster's id, their credentials, and each other. */
public final class Transport {
  /** The host of addresses that have no socket, and that only this process can call. */
  public static final String IN_PROCESS = "in-process";

  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final long COMPLAINT_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Optional<Credentials> credentials;
  private final Map<Address, NettyNetwork> neighbours = new ConcurrentHashMap<>();
  private final Map<String, Callable<StatusPage>> pages = new ConcurrentHashMap<>();
  private final Stamp stamp = new Stamp();
  private volatile String clusterId = "";
  private volatile @Nullable String olderPeer;
  private long lastComplaint = System.nanoTime() - COMPLAINT_GAP_NANOS;

  public Transport(Optional<Credentials> credentials) {
    this.credentials = credentials;
  }

  /** Sets the cluster's id. Until then, and with any other cluster, no call leaves or arrives. */
  public void join(String clusterId) {
    this.clusterId = clusterId;
  }

  /** Returns a network for one loop. Several may share an address if only one of them serves. */
  public NettyNetwork network(NettyLoop loop, Address address) {
    return new NettyNetwork(this, loop, address, UnsentReplies.MOST_BYTES);
  }

  /** Serves a page over HTTP on every port that this process opens to other nodes. */
  public void publish(String path, Callable<StatusPage> page) {
    pages.put(path, page);
  }

  /** Where a process of this cluster with an earlier release was last greeted, if one ever was. */
  public Optional<String> olderPeer() {
    return Optional.ofNullable(olderPeer);
  }

  Stamp stamp() {
    return stamp;
  }

  Map<String, Callable<StatusPage>> pages() {
    return pages;
  }

  Optional<Credentials> credentials() {
    return credentials;
  }

  void register(Address address, NettyNetwork network) {
    neighbours.put(address, network);
  }

  @Nullable NettyNetwork neighbour(Address address) {
    return neighbours.get(address);
  }

  Hello hello(boolean serving) {
    return new Hello(VersionRange.OF_THIS_BUILD, clusterId, serving);
  }

  boolean accepts(String peer, Hello theirs) {
    Hello ours = hello(true);
    if (theirs.versions().newest() < ours.versions().newest()
        && !clusterId.isEmpty()
        && clusterId.equals(theirs.clusterId())) {
      olderPeer = peer;
    }
    ours.conflictWith(theirs).ifPresent(conflict -> complain(peer, conflict));
    return ours.matches(theirs);
  }

  /** Broken connections are routine, and their callers report them. Anything else is a mistake. */
  void connectionFailed(String peer, Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof SSLException) {
      complain(peer, "TLS failed; do both sides have this cluster's credentials?");
    } else if (!(cause instanceof IOException)) {
      complain(peer, cause.toString());
    }
  }

  /** A misconfigured peer retries without end, so only some complaints are logged. */
  synchronized void complain(String peer, String reason) {
    if (System.nanoTime() - lastComplaint >= COMPLAINT_GAP_NANOS) {
      lastComplaint = System.nanoTime();
      LOG.warn("cannot talk to {}: {}", peer, reason);
    }
  }
}
