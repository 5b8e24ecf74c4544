package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.ObjectStore;
import io.tallow.model.ObjectPart;
import io.tallow.wire.Briefing;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Brings inheritances their missing parts from the disks. */
final class Fetcher {
  /** After a failover many regions get new heirs at once, which must not crowd requests out. */
  private static final Duration PAUSE = Duration.ofMillis(3);

  private final Loop loop;
  private final ObjectStore objects;
  private final Allowance memory;
  private final Set<Inheritance> waiting = new LinkedHashSet<>();
  private boolean isRunning;

  Fetcher(Loop loop, ObjectStore objects, Allowance memory) {
    this.loop = loop;
    this.objects = objects;
    this.memory = memory;
  }

  /** Queues it. What fails, or finds no room, waits for the next briefing. */
  void fetchInTurn(Inheritance inheritance) {
    if (inheritance.lacksParts() && waiting.add(inheritance) && !isRunning) {
      isRunning = true;
      loop.execute(this::takeTurn);
    }
  }

  CompletableFuture<Done> fetchNow(Inheritance inheritance) {
    return fetchSome(inheritance)
        .thenComposeAsync(more -> more ? fetchNow(inheritance) : completedFuture(Done.DONE), loop);
  }

  private void takeTurn() {
    isRunning = !waiting.isEmpty();
    if (isRunning) {
      Inheritance first = waiting.iterator().next();
      fetchSome(first)
          .thenAccept(more -> {
            if (!more) {
              waiting.remove(first);
            }
            loop.schedule(PAUSE, this::takeTurn);
          });
    }
  }

  /** Makes one read, and gives true if another should follow. */
  private CompletableFuture<Boolean> fetchSome(Inheritance inheritance) {
    Briefing.Hot hot = inheritance.hot();
    List<ObjectPart> parts = inheritance.nextRead();
    int length = parts.stream().mapToInt(ObjectPart::length).sum();
    if (hot == null || parts.isEmpty() || !memory.hasRoomFor(Math.max(0, length))) {
      return completedFuture(false);
    }
    ObjectPart first = parts.getFirst();
    return objects
        .get(hot.placement(), inheritance.regionId, first.name(), first.offset(), length)
        .thenApply(bytes -> {
          for (ObjectPart part : parts) {
            int from = part.offset() - first.offset();
            inheritance.fetched(
                part,
                parts.size() == 1 ? bytes : Arrays.copyOfRange(bytes, from, from + part.length()));
          }
          return inheritance.lacksParts();
        })
        .exceptionally(_ -> false);
  }
}
