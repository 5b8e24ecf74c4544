package io.tallow.gateway.routing;

import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.Probe;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's gateways, put together from the pages that the leader's probes bring. Those take a
 * while, so a new gateway begins with its catalog's list, and greets a few that then speak for it.
 */
public final class NamedGateways {
  /** Greeting all would take a connection for each pair. */
  private static final int GREETED = 3;

  private static final Duration PAUSE_BETWEEN_TRIES = Duration.ofMillis(250);

  /** By then the leader has gone through all pages twice, with ten seconds to spare. */
  private static final int PROBES_PER_PAGE = 4;

  private static final int SPARE_PROBES = 40;

  private final Loop loop;
  private final Address self;
  private final Function<Address, CompletableFuture<Boolean>> greet;
  private final SortedMap<Integer, List<Address>> pages = new TreeMap<>();

  /** Each with the number of probes that had come before it. They age only while probes come. */
  private final Map<Address, Long> newcomers = new LinkedHashMap<>();

  private List<Address> listed = List.of();
  private long listedAt;
  private long probes;

  /** {@code greet} tells whether that gateway has answered. */
  NamedGateways(Loop loop, Address self, Function<Address, CompletableFuture<Boolean>> greet) {
    this.loop = loop;
    this.self = self;
    this.greet = greet;
  }

  void meet(List<Address> all) {
    listed = all.stream().filter(gateway -> !gateway.equals(self)).toList();
    listedAt = probes;
    Deque<Address> ungreeted = new ArrayDeque<>(listed);
    for (int count = 0; count < GREETED; count++) {
      greetOneOf(ungreeted);
    }
  }

  private void greetOneOf(Deque<Address> ungreeted) {
    if (listed.isEmpty() || ungreeted.isEmpty()) {
      return;
    }
    Address next = ungreeted.remove();
    greet
        .apply(next)
        .thenAccept(answered -> {
          if (!answered) {
            ungreeted.add(next);
            loop.schedule(PAUSE_BETWEEN_TRIES, () -> greetOneOf(ungreeted));
          }
        });
  }

  public Done welcome(Address newcomer) {
    newcomers.put(newcomer, probes);
    return Done.DONE;
  }

  void hear(Probe.@Nullable Gateways some) {
    if (some != null) {
      pages.put(some.page(), some.addresses());
      pages.tailMap(some.pages()).clear();
    }
    long namedBefore = ++probes - SPARE_PROBES - (long) PROBES_PER_PAGE * pages.size();
    newcomers.values().removeIf(since -> since < namedBefore);
    listed = listedAt < namedBefore ? List.of() : listed;
  }

  /** Those that other gateways may not know yet. */
  public List<Address> newcomers() {
    return List.copyOf(newcomers.keySet());
  }

  public Set<Address> others() {
    Set<Address> others = new LinkedHashSet<>(listed);
    pages.values().forEach(others::addAll);
    others.addAll(newcomers.keySet());
    others.remove(self);
    return others;
  }
}
