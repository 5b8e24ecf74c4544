package io.tallow.gateway.alerts;

import io.tallow.gateway.routing.Router;
import io.tallow.wire.AlertRequest;
import io.tallow.wire.CatalogDelta.Evaluator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which alerts this gateway runs, without a lock or a coordinator (S31). Each alert has a
 * <em>line</em> of all gateways, by hash, which begins with one from each host. A gateway runs the
 * alert unless two that stand before it have just said that they can, or four that they live. So
 * the alert runs as long as any gateway does, and a mistake can only add an evaluator.
 */
final class Rota {
  private static final int EVALUATORS = 2;

  /** While Alertmanager is away no gateway is fit, and not all should then run every alert. */
  static final int MOST_EVALUATORS = 4;

  private static final Duration POLL_LIMIT = Duration.ofSeconds(1);

  /** How long an answer counts, and how long another gateway may take to hear of a change. */
  private static final long TRUST_NANOS = Duration.ofMillis(2500).toNanos();

  /**
   * This gateway's place in an alert's line.
   *
   * @param others those ahead, and those behind
   * @param catalogIndex where it found the alert's present definition, and {@code foundAt} when
   */
  record Place(List<Evaluator> ahead, List<Evaluator> others, long catalogIndex, long foundAt) {
    List<Evaluator> behind() {
      return others.subList(ahead.size(), others.size());
    }
  }

  /** One that has not answered yet is trusted, as if it had just done so. */
  private final class Peer {
    long livedAt = router.loop().nanoTime();
    long fitAt = livedAt;
    long catalogIndex;
    boolean hasAnswered;
    boolean asking;
  }

  private record Line(List<Evaluator> ahead, List<Evaluator> others) {}

  private final Router router;
  private final boolean hasAlertmanager;
  private final Map<Evaluator, Peer> peers = new LinkedHashMap<>();

  /** By the place on the ring at which they begin. */
  private final Map<Integer, Line> lines = new HashMap<>();

  private List<Evaluator> ring = List.of();

  Rota(Router router, boolean hasAlertmanager) {
    this.hasAlertmanager = hasAlertmanager;
    this.router = router;
  }

  /** A line goes along a ring, so that a gateway asks only its few neighbours. */
  void setGateways(List<Evaluator> all) {
    ring = all.stream().sorted(Comparator.comparingLong(each -> hash(each.name(), 0))).toList();
    lines.clear();
  }

  /** Null if the catalog lacks this gateway. */
  @Nullable Place placeIn(String database, String alert) {
    long alertHash = hash(database, alert);
    int first =
        IntStream.range(0, ring.size())
            .boxed()
            .max(Comparator.comparingLong(place -> hash(ring.get(place).name(), alertHash)))
            .orElse(0);
    Line line = lines.computeIfAbsent(first, this::lineFrom);
    return line.ahead().size() == ring.size()
        ? null
        : new Place(
            line.ahead(),
            line.others(),
            router.mirror().current().index(),
            router.loop().nanoTime());
  }

  private Line lineFrom(int first) {
    List<Evaluator> line = new ArrayList<>();
    List<Evaluator> onSameHosts = new ArrayList<>();
    Set<String> hosts = new HashSet<>();
    for (int step = 0; step < ring.size(); step++) {
      Evaluator next = ring.get((first + step) % ring.size());
      (hosts.add(next.host()) ? line : onSameHosts).add(next);
    }
    line.addAll(onSameHosts);
    Predicate<Evaluator> isOther = each -> !each.name().equals(router.self().name());
    return new Line(
        line.stream().takeWhile(isOther).toList(), line.stream().filter(isOther).toList());
  }

  static long hash(String database, String alert) {
    return hash(alert, hash(database, 0));
  }

  private static long hash(String name, long seed) {
    return new SplittableRandom(seed + name.hashCode()).nextLong();
  }

  boolean isOnDuty(Place place) {
    // To a gateway that is cut off all others seem dead, and it would fail at every alert.
    boolean mayStepIn =
        place.ahead().size() < MOST_EVALUATORS || router.isProbed() || router.isFit();
    return mayStepIn && !isCovered(place, 0, _ -> {});
  }

  /**
   * Whether enough of those ahead run the alert or would. It looks from the nearest on, and tells
   * which it has looked at.
   *
   * @param spare for each that does not count, how many more it looks at
   */
  private boolean isCovered(Place place, int spare, Consumer<Evaluator> seen) {
    long now = router.loop().nanoTime();
    boolean isNew = now - place.foundAt() < TRUST_NANOS;
    int fit = 0;
    int living = 0;
    int more = 0;
    for (Evaluator other : place.ahead().reversed()) {
      if ((fit >= EVALUATORS || living >= MOST_EVALUATORS) && more-- <= 0) {
        break;
      }
      seen.accept(other);
      Peer peer = peers.get(other);
      if (peer == null || (!peer.hasAnswered && now - peer.livedAt < TRUST_NANOS)) {
        living++;
        fit++;
      } else if (now - peer.livedAt < TRUST_NANOS
          && (isNew || peer.catalogIndex >= place.catalogIndex())) {
        living++;
        fit += now - peer.fitAt < TRUST_NANOS ? 1 : 0;
      } else {
        more += spare;
      }
    }
    return fit >= EVALUATORS || living >= MOST_EVALUATORS;
  }

  /**
   * Asks those for which this gateway stands by. It asks one more for each that is silent, so a
   * long row of dead gateways is passed in few steps. Call it every second.
   */
  void poll(Collection<Place> places) {
    Set<Evaluator> watched = new LinkedHashSet<>();
    for (Place place : places) {
      if (place.ahead().size() >= EVALUATORS) {
        watched.addAll(
            place.ahead().reversed().subList(0, Math.min(place.ahead().size(), MOST_EVALUATORS)));
        var _ = isCovered(place, 1, watched::add);
      }
    }
    peers.keySet().retainAll(watched);
    watched.forEach(other -> ask(other, peers.computeIfAbsent(other, _ -> new Peer())));
  }

  private void ask(Evaluator other, Peer peer) {
    if (peer.asking) {
      return;
    }
    peer.asking = true;
    router
        .call(other.address(), new AlertRequest.IsEvaluating(null), POLL_LIMIT)
        .whenComplete((answer, failure) -> {
          long now = router.loop().nanoTime();
          peer.asking = false;
          // One that was started without an Alertmanager stands in for none that has one.
          if (failure == null
              && answer.gateway().equals(other.name())
              && !(hasAlertmanager && answer.lacksAlertmanager())) {
            peer.hasAnswered = true;
            peer.livedAt = now;
            peer.fitAt = answer.isFit() ? now : peer.fitAt;
            peer.catalogIndex = answer.catalogIndex();
          }
        });
  }
}
