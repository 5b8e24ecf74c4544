package io.tallow.gateway.routing;

import io.tallow.wire.Address;
import io.tallow.wire.Probe;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster's gateways, put together from the pages that the leader's probes bring. */
final class NamedGateways {
  private final SortedMap<Integer, List<Address>> pages = new TreeMap<>();

  void hear(Probe.@Nullable Gateways some) {
    if (some != null) {
      pages.put(some.page(), some.addresses());
      pages.tailMap(some.pages()).clear();
    }
  }

  Set<Address> otherThan(Address self) {
    Set<Address> others = new LinkedHashSet<>();
    pages.values().forEach(others::addAll);
    others.remove(self);
    return others;
  }
}
