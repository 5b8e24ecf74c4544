package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Asks an owner that keeps refusing a region where it has gone, in case no coordinator can say. */
final class Successors {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Loop loop;
  private final Network network;

  private final CatalogMirror mirror;
  private final Set<Route> inDoubt = new HashSet<>();

  Successors(Loop loop, Network network, CatalogMirror mirror) {
    this.loop = loop;
    this.network = network;

    this.mirror = mirror;
  }

  void refused(long regionId) {
    Route route = mirror.route(regionId);
    if (route != null && inDoubt.add(route)) {

      loop.schedule(PATIENCE, () -> ask(route));
    }
  }

  private void ask(Route route) {
    inDoubt.remove(route);
    if (route.owner() != null && route.equals(mirror.route(route.regionId()))) {
      network
          .call(
              route.owner().address(), new StorageRequest.FindSuccessor(route.regionId()), PATIENCE)
          .thenAccept(next -> mirror.anticipate(route.regionId(), next.routes()));
    }
  }
}
