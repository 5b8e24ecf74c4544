package io.tallow.gateway.alerts;

import io.tallow.gateway.routing.Router;
import io.tallow.wire.AlertRequest;
import io.tallow.wire.CatalogDelta.Evaluator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which alerts this gateway runs, without a lock or a coordinator (S31). Each alert has a
 * line of gateways on different hosts, by hash. A gateway runs the alert unless two that stand
 * before it have just said that they do. A mistake can therefore only add an evaluator.
 */
final class Rota {
  private static final int EVALUATORS = 2;

  /** One more than the hosts that a cluster can lose, and one that restarts meanwhile. */
  private static final int LINE_LENGTH = 4;

  private static final Duration POLL_LIMIT = Duration.ofSeconds(1);

  /** How long an answer counts, and how long another gateway may take to hear of a change. */
  private static final long TRUST_NANOS = Duration.ofMillis(2500).toNanos();

  /**
   * This gateway's place in an alert's line.
   *
   * @param others those ahead, and those behind
   * @param catalogIndex where it found the alert's present definition, and {@code foundAt} when
   */
  record Place(List<Evaluator> ahead, List<Evaluator> others, long catalogIndex, long foundAt) {}

  private final class Peer {
    long fitAt = router.loop().nanoTime();
    long catalogIndex;
    boolean asking;
  }

  private final Router router;
  private final Map<Evaluator, Peer> peers = new LinkedHashMap<>();
  private List<Evaluator> ring = List.of();

  Rota(Router router) {
    this.router = router;
  }

  /** A line goes along a ring, so that a gateway asks only its few neighbours. */
  void setGateways(List<Evaluator> all) {
    ring = all.stream().sorted(Comparator.comparingLong(each -> hash(each.name(), 0))).toList();
  }

  /** Null if the line lacks this gateway. */
  @Nullable Place placeIn(String database, String alert) {
    List<Evaluator> line = lineOf(ring, hash(database, alert));
    for (int place = 0; place < line.size(); place++) {
      if (line.get(place).name().equals(router.self().name())) {
        List<Evaluator> others = new ArrayList<>(line);
        others.remove(place);
        return new Place(
            line.subList(0, place),
            others,
            router.mirror().current().index(),
            router.loop().nanoTime());
      }
    }
    return null;
  }

  static List<Evaluator> lineOf(List<Evaluator> ring, long alertHash) {
    int first =
        IntStream.range(0, ring.size())
            .boxed()
            .max(Comparator.comparingLong(place -> hash(ring.get(place).name(), alertHash)))
            .orElse(0);
    List<Evaluator> line = new ArrayList<>();
    List<Evaluator> onSameHosts = new ArrayList<>();
    for (int step = 0; step < ring.size() && line.size() < LINE_LENGTH; step++) {
      Evaluator next = ring.get((first + step) % ring.size());
      boolean isNewHost = line.stream().noneMatch(each -> each.host().equals(next.host()));
      (isNewHost ? line : onSameHosts).add(next);
    }
    return Stream.concat(line.stream(), onSameHosts.stream()).limit(LINE_LENGTH).toList();
  }

  static long hash(String database, String alert) {
    return hash(alert, hash(database, 0));
  }

  private static long hash(String name, long seed) {
    return new SplittableRandom(seed + name.hashCode()).nextLong();
  }

  boolean isOnDuty(Place place) {
    return place.ahead().stream().filter(other -> runs(other, place)).count() < EVALUATORS;
  }

  private boolean runs(Evaluator other, Place place) {
    Peer peer = peers.get(other);
    long now = router.loop().nanoTime();
    boolean isNew = now - place.foundAt() < TRUST_NANOS;
    return peer == null
        ? isNew
        : now - peer.fitAt < TRUST_NANOS && (isNew || peer.catalogIndex >= place.catalogIndex());
  }

  /** Asks those for which this gateway stands by. Call it every second. */
  void poll(Collection<Place> places) {
    Set<Evaluator> watched = new LinkedHashSet<>();
    places.stream()
        .filter(place -> place.ahead().size() >= EVALUATORS)
        .forEach(place -> watched.addAll(place.ahead()));
    peers.keySet().retainAll(watched);
    watched.forEach(other -> ask(other, peers.computeIfAbsent(other, _ -> new Peer())));
  }

  private void ask(Evaluator other, Peer peer) {
    if (peer.asking) {
      return;
    }
    peer.asking = true;
    router
        .call(other.address(), new AlertRequest.IsEvaluating(), POLL_LIMIT)
        .whenComplete((answer, failure) -> {
          peer.asking = false;
          if (failure == null && answer.isFit() && answer.gateway().equals(other.name())) {
            peer.fitAt = router.loop().nanoTime();
            peer.catalogIndex = answer.catalogIndex();
          }
        });
  }
}
