package io.tallow.gateway.alerts;

import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;

/**
 * Finds one Alertmanager's <em>orphans</em>: alarms of this cluster or a predecessor that fire
 * there, though no gateway repeats them any more (S31). The history cannot tell what fires, since
 * no alarm waits for it, and its writers may disagree. The price is that each gateway reads the
 * whole list.
 */
final class Orphans {
  private static final Logger LOG = LoggerFactory.getLogger(Orphans.class);
  private static final Duration PERIOD = Duration.ofSeconds(30);

  /** Hundreds of gateways share an Alertmanager, so each rests this many times its last reading. */
  private static final int REST_PER_READING = 100;

  private static final Duration LONGEST_REST = Duration.ofMinutes(5);

  /**
   * Longer than any gap between repeats. A clock that jumps can make an alarm an orphan too soon,
   * which is harmless: only a run that lacks its row resolves it.
   */
  private static final Duration SILENCE = Duration.ofSeconds(25);

  /** The others are left for the next reading. */
  private static final int MOST_AT_ONCE = 10_000;

  /** A wrong clock may have dated an alarm further back than nanoseconds reach. */
  private static final Duration OLDEST = Duration.ofDays(3650);

  /** {@code found} is a run that found it, if that is known. */
  record Orphan(Notice.Subject subject, Duration age, Duration silence, @Nullable Sighting found) {}

  private final Loop loop;
  private final Alertmanager source;
  private final Supplier<Set<String>> clusters;
  private final Consumer<List<Orphan>> taker;
  private boolean failing;

  Orphans(
      Loop loop,
      Alertmanager source,
      Supplier<Set<String>> clusters,
      Consumer<List<Orphan>> taker) {
    this.loop = loop;
    this.source = source;
    this.clusters = clusters;
    this.taker = taker;
  }

  void start() {
    loop.scheduleOnTick(PERIOD, this::look);
  }

  private void look() {
    long began = loop.nanoTime();
    Set<String> wanted = clusters.get();
    loop.adopt(source.list((json, date) -> read(json, date, wanted)))
        .whenComplete((found, failure) -> {
          if (failure != null && !failing) {
            LOG.warn(
                "Alertmanager {} does not list its alarms: {}",
                source,
                TallowException.unwrap(failure).toString());
          }
          failing = failure != null;
          long rest = failing ? 0 : REST_PER_READING * (loop.nanoTime() - began);
          loop.scheduleOnTick(
              Duration.ofNanos(Math.clamp(rest, PERIOD.toNanos(), LONGEST_REST.toNanos())),
              this::look);
          if (!failing && !found.isEmpty()) {
            taker.accept(found);
          }
        });
  }

  private List<Orphan> read(InputStream json, Instant date, Set<String> wanted) {
    List<Orphan> found = new ArrayList<>();
    try (MappingIterator<JsonNode> all = Labels.JSON.readerFor(JsonNode.class).readValues(json)) {
      while (found.size() < MOST_AT_ONCE && all.hasNext()) {
        JsonNode alarm = all.next();
        if (wanted.contains(alarm.path("labels").path(Notice.CLUSTER).asString(""))
            && timeOf(alarm, "updatedAt").isBefore(date.minus(SILENCE))) {
          Map<String, String> labels = new HashMap<>();
          alarm.path("labels").forEachEntry((name, value) -> labels.put(name, value.asString()));
          Duration age =
              Collections.min(List.of(Duration.between(timeOf(alarm, "startsAt"), date), OLDEST));
          Duration silence = Duration.between(timeOf(alarm, "updatedAt"), date);
          Sighting run = Sighting.fromUrn(alarm.path("generatorURL").asString(""));
          found.add(new Orphan(Notice.Subject.of(labels), age, silence, run));
        }
      }
    }
    return found;
  }

  private static Instant timeOf(JsonNode alarm, String field) {
    return Instant.parse(alarm.path(field).asString());
  }
}
