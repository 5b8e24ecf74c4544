package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.ObjectStore;
import io.tallow.disk.SharedLog;
import io.tallow.model.ObjectPart;
import io.tallow.wire.Briefing;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Brings inheritances what they lack from the disks, and opens their regions. */
final class Fetcher {
  /** After a failover many regions get new heirs at once, which must not crowd requests out. */
  private static final Duration PAUSE = Duration.ofMillis(3);

  private static final int LOG_BYTES_A_READ = 512 << 10;

  /** Very many regions are small ones, whose reads are cheap and can share calls. */
  private static final int WAITING_FOR_EACH_READ = 128;

  private static final int MOST_READS_A_TURN = 32;

  private final Loop loop;
  private final ObjectStore objects;
  private final SharedLog log;
  private final Allowance memory;
  private final BackgroundBudget budget;
  private final Follower.Opener opener;
  private final Set<Inheritance> waiting = new LinkedHashSet<>();
  private boolean isRunning;

  Fetcher(
      Loop loop,
      ObjectStore objects,
      SharedLog log,
      Allowance memory,
      BackgroundBudget budget,
      Follower.Opener opener) {
    this.opener = opener;
    this.log = log;
    this.loop = loop;
    this.objects = objects;
    this.memory = memory;
    this.budget = budget;
  }

  /** Queues it. What fails, or finds no room, waits for the next briefing. */
  void fetchInTurn(Inheritance inheritance) {
    if (inheritance.isIncomplete() && waiting.add(inheritance) && !isRunning) {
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
      long began = loop.nanoTime();
      List<Inheritance> next =
          waiting.stream()
              .limit(Math.clamp(waiting.size() / WAITING_FOR_EACH_READ, 1, MOST_READS_A_TURN))
              .toList();
      CompletableFuture.allOf(
              next.stream().map(this::takeStep).toArray(CompletableFuture<?>[]::new))
          .thenRun(() -> {
            Duration rest = budget.restAfter(Background.HEIR, loop.nanoTime() - began);
            loop.schedule(PAUSE.plus(rest), this::takeTurn);
          });
    }
  }

  private CompletableFuture<?> takeStep(Inheritance inheritance) {
    return fetchSome(inheritance)
        .thenAccept(more -> {
          // They take turns, so that every region has its log before any has all of its pages.
          waiting.remove(inheritance);
          if (more) {
            waiting.add(inheritance);
          }
        });
  }

  /**
   * Takes one step, and gives true if another should follow. The log comes first, since a region
   * cannot open without it.
   */
  private CompletableFuture<Boolean> fetchSome(Inheritance inheritance) {
    return completedFuture(inheritance)
        .thenCompose(this::step)
        .handle((any, failure) -> failure == null && any && inheritance.isIncomplete());
  }

  private CompletableFuture<Boolean> step(Inheritance inheritance) {
    LogSpan gap = inheritance.nextGap();
    if (gap != null && memory.hasRoomFor(LOG_BYTES_A_READ)) {
      return inheritance.log.fetch(log, gap, LOG_BYTES_A_READ, _ -> inheritance.wantsLog());
    }
    if (inheritance.mayOpen()) {
      return inheritance.open(opener).thenApply(_ -> true);
    }
    if (inheritance.canApply()) {
      inheritance.applySome();
      return completedFuture(true);
    }
    return fetchParts(inheritance);
  }

  private boolean hasRoomFor(List<ObjectPart> parts) {
    return Inheritance.isReadByOpening(parts.getFirst())
        ? memory.hasRoomFor(0)
        : memory.hasRoomForParts(parts.stream().mapToInt(ObjectPart::length).sum());
  }

  private CompletableFuture<Boolean> fetchParts(Inheritance inheritance) {
    Briefing.Hot hot = inheritance.hot();
    List<ObjectPart> parts = inheritance.nextRead();
    if (hot == null || parts.isEmpty() || !hasRoomFor(parts)) {
      return completedFuture(false);
    }
    ObjectPart first = parts.getFirst();
    int length = parts.getLast().end() - first.offset();
    return objects
        .get(hot.placement(), inheritance.regionId, first.name(), first.offset(), length)
        .thenApply(bytes -> {
          for (ObjectPart part : parts) {
            int from = part.offset() - first.offset();
            inheritance.fetched(
                part,
                parts.size() == 1 ? bytes : Arrays.copyOfRange(bytes, from, from + part.length()));
          }
          return true;
        });
  }
}
