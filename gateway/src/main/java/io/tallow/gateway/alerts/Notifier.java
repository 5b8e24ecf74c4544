package io.tallow.gateway.alerts;

import io.tallow.wire.Metric;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each notice to every Alertmanager. They remove the duplicates among themselves. */
final class Notifier {
  private final List<Outbox> outboxes = new ArrayList<>();
  private final String cluster;

  Notifier(Loop loop, List<Alertmanager> targets, String cluster) {
    this.cluster = cluster;
    targets.forEach(target -> outboxes.add(new Outbox(loop, target, outboxes.size())));
  }

  String cluster() {
    return cluster;
  }

  void send(Notice notice, boolean isNews) {
    outboxes.forEach(outbox -> outbox.add(notice, isNews));
  }

  /** Goes only to those that lack it, since a repeat could end a later alarm of the same key. */
  void sendOnce(Notice notice) {
    for (int number = 0; number < outboxes.size(); number++) {
      if (!notice.takers.get(number)) {
        outboxes.get(number).add(notice, true);
      }
    }
  }

  /** The future completes if an Alertmanager takes the resolution. */
  CompletableFuture<?> resolve(Orphans.Orphan orphan, long sendBy) {
    var notice =
        new Notice(
            orphan.subject(), "{}", null, orphan.age(), Duration.ZERO, sendBy, new BitSet(0));
    sendOnce(notice);
    return notice.taken;
  }

  boolean hasTargets() {
    return !outboxes.isEmpty();
  }

  void probe() {
    outboxes.forEach(Outbox::probe);
  }

  boolean anyHas(BitSet takers) {
    return outboxes.isEmpty() || !takers.isEmpty();
  }

  boolean allHave(BitSet takers) {
    return takers.cardinality() == outboxes.size();
  }

  boolean reachesNone() {
    return !outboxes.isEmpty() && outboxes.stream().allMatch(Outbox::isFailing);
  }

  long nanosWithoutReach() {
    return outboxes.stream().mapToLong(Outbox::nanosFailing).min().orElse(0);
  }

  /** For tenants, who are not told the addresses. */
  @Nullable String trouble() {
    if (outboxes.isEmpty()) {
      return "alarms are sent nowhere, since the setting --alertmanager is missing";
    }
    return reachesNone() ? "no Alertmanager takes alarms" : null;
  }

  Stream<Metric> metrics() {
    return Stream.of(
        Metric.of(
            "tallow_alertmanager_notices_total",
            "Alarms and resolutions that Alertmanagers have taken",
            (double) outboxes.stream().mapToLong(Outbox::sent).sum()),
        Metric.of(
            "tallow_alertmanager_failures_total",
            "Requests to Alertmanagers that failed",
            (double) outboxes.stream().mapToLong(Outbox::failures).sum()));
  }
}
