package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Route;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether this gateway's clients would be better off with another. The leader says so while
 * it is heard. Otherwise either the coordinators are away, which is the same for every gateway, or
 * this one is cut off, and trying some storage hosts tells which. A leader on the gateway's own
 * host would be cut off with it, so such a gateway always tries.
 */
final class Fitness {
  private static final Logger LOG = LoggerFactory.getLogger(Fitness.class);
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int USUAL_HOLD_MILLIS = 250;
  private static final int OVERDUE_MILLIS = 500;

  /** Long enough to find a way around a cut. */
  private static final Duration PING_LIMIT = Duration.ofSeconds(1);

  private static final long OWNERS_KEPT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MOST_HOSTS_TRIED = 8;
  private static final int MOST_ROUTES_READ = 2000;

  private final Loop loop;
  private final Network network;
  private final NodeIdentity self;
  private final CatalogMirror mirror;
  private long probedAt;
  private int holdMillis = USUAL_HOLD_MILLIS;
  private boolean wasProbed;
  private Probe.Advice advice = Probe.Advice.NONE;
  private long newestEvidenceAt;
  private boolean letsOneGo;
  private boolean trying;

  /** Those to try. Finding them reads many routes, so they are kept for a while if all answer. */
  private List<Address> owners = List.of();

  private long ownersFoundAt;
  private boolean reachesFew;
  private @Nullable String trouble;

  Fitness(Loop loop, Network network, NodeIdentity self, CatalogMirror mirror) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.mirror = mirror;
    probedAt = loop.nanoTime();
    newestEvidenceAt = probedAt;
  }

  void start() {
    loop.schedule(PERIOD, this::start);
    if (!wasProbed && !mirror.isLoaded()) {
      probedAt = loop.nanoTime();
    }
    if ((!isProbed() || advice.sharesHost()) && !trying) {
      tryOtherHosts();
    }
  }

  /** The first probe may say to stand aside, so a new gateway waits a moment for it. */
  boolean isFit() {
    return trouble == null && (wasProbed || !isProbed());
  }

  /** Asked for each reply. A crowded gateway lets one client go for each probe. */
  boolean keepsClient() {
    boolean keeps = trouble == null && !letsOneGo;
    letsOneGo = false;
    return keeps;
  }

  void probed(Probe probe) {
    probedAt = loop.nanoTime();
    holdMillis = Math.max(USUAL_HOLD_MILLIS, probe.holdMillis());
    wasProbed = true;
    advice = probe.advice();
    letsOneGo = advice.crowded();
    if (!advice.sharesHost()) {
      newestEvidenceAt = probedAt;
      reachesFew = false;
    }
    judge();
  }

  private void tryOtherHosts() {
    long began = loop.nanoTime();
    trying = true;
    if (owners.isEmpty() || began - ownersFoundAt > OWNERS_KEPT_NANOS) {
      owners = List.copyOf(ownersOnOtherHosts());
      ownersFoundAt = began;
    }
    CompletableFuture<Integer> reached = CompletableFuture.completedFuture(0);
    for (Address owner : owners) {
      reached = reached.thenCombine(ping(owner), Integer::sum);
    }
    reached.thenAccept(count -> {
      trying = false;
      if (began - newestEvidenceAt > 0) {
        newestEvidenceAt = began;
        reachesFew = 2 * count < owners.size();
        judge();
      }
      owners = count == owners.size() ? owners : List.of();
    });
  }

  boolean isProbed() {
    return loop.nanoTime() - probedAt < Duration.ofMillis(holdMillis + OVERDUE_MILLIS).toNanos();
  }

  /** A refusal counts as an answer: that node is gone for every other gateway too. */
  private CompletableFuture<Integer> ping(Address owner) {
    return network
        .call(owner, new PeerRequest.Ping(), PING_LIMIT)
        .handle((_, failure) ->
            failure != null
                    && TallowException.unwrap(failure) instanceof CallFailure call
                    && call.kind() != CallFailure.Kind.REFUSED
                ? 0
                : 1);
  }

  private Collection<Address> ownersOnOtherHosts() {
    Map<String, Address> byHost = new LinkedHashMap<>();
    mirror.current().databases().values().stream()
        .flatMap(database -> database.tables().values().stream())
        .flatMap(table -> table.routes().stream())
        .limit(MOST_ROUTES_READ)
        .map(Route::owner)
        .filter(Objects::nonNull)
        .filter(owner -> !owner.host().equals(self.host()))
        .takeWhile(_ -> byHost.size() < MOST_HOSTS_TRIED)
        .forEach(owner -> byHost.putIfAbsent(owner.host(), owner.address()));
    return byHost.values();
  }

  private void judge() {
    String found = reachesFew ? "it reaches few storage hosts" : null;
    if (isProbed() && advice.standAside()) {
      found =
          "the leader finds its host starting, starved, slow or cut off, or its site handed over";
    }
    if (found != null && trouble == null) {
      LOG.warn("sending clients to other gateways: {}", found);
    } else if (found == null && trouble != null) {
      LOG.info("taking clients again");
    }
    trouble = found;
  }
}
