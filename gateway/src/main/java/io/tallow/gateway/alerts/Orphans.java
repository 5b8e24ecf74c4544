package io.tallow.gateway.alerts;

import io.tallow.gateway.routing.Router;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;

/**
 * Finds one Alertmanager's <em>orphans</em>: this cluster's alarms that fire there, though no
 * gateway repeats them any more (S31). The history cannot tell what fires, since no alarm waits for
 * it, and its writers may disagree. The price is that each gateway reads the whole list.
 */
final class Orphans {
  private static final Logger LOG = LoggerFactory.getLogger(Orphans.class);
  private static final Duration PERIOD = Duration.ofSeconds(30);

  /** Hundreds of gateways share an Alertmanager, so each rests this many times its last reading. */
  private static final int REST_PER_READING = 100;

  private static final Duration LONGEST_REST = Duration.ofMinutes(5);

  /**
   * Longer than any gap between repeats. A wrong clock can make an alarm an orphan too soon, which
   * is harmless: only a run that lacks its row resolves it.
   */
  private static final Duration SILENCE = Duration.ofSeconds(25);

  /** The others are left for the next reading. */
  private static final int MOST_AT_ONCE = 10_000;

  record Orphan(Notice.Subject subject, long since) {}

  private final Router router;
  private final Loop loop;
  private final Alertmanager source;
  private final String origin;
  private final Consumer<List<Orphan>> taker;
  private boolean failing;

  Orphans(Router router, Alertmanager source, String origin, Consumer<List<Orphan>> taker) {
    this.router = router;
    this.source = source;
    this.origin = origin;
    this.taker = taker;
    loop = router.loop();
  }

  void start() {
    loop.scheduleOnTick(PERIOD, this::look);
  }

  private void look() {
    long began = loop.nanoTime();
    Instant cutoff = Instant.EPOCH.plusNanos(router.checkedWallNanos()).minus(SILENCE);
    loop.adopt(source.list(json -> read(json, cutoff)))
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

  private List<Orphan> read(InputStream json, Instant cutoff) {
    List<Orphan> found = new ArrayList<>();
    try (MappingIterator<JsonNode> all = Labels.JSON.readerFor(JsonNode.class).readValues(json)) {
      while (found.size() < MOST_AT_ONCE && all.hasNext()) {
        JsonNode alarm = all.next();
        if (alarm.path("generatorURL").asString("").equals(origin)
            && timeOf(alarm, "updatedAt").isBefore(cutoff)) {
          Map<String, String> labels = new HashMap<>();
          alarm.path("labels").forEachEntry((name, value) -> labels.put(name, value.asString()));
          long since = TimeUnit.MILLISECONDS.toNanos(timeOf(alarm, "startsAt").toEpochMilli());
          found.add(new Orphan(Notice.Subject.of(labels), since));
        }
      }
    }
    return found;
  }

  private static Instant timeOf(JsonNode alarm, String field) {
    return Instant.parse(alarm.path(field).asString());
  }
}
