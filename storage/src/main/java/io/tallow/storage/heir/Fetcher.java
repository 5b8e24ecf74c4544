package io.tallow.storage.heir;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.ObjectStore;
import io.tallow.disk.SharedLog;
import io.tallow.model.ObjectPart;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Brings inheritances what they lack from the disks, and hands them to the {@link Applier}. */
final class Fetcher {
  /** After a failover many regions get new heirs at once, which must not crowd requests out. */
  private static final Duration PAUSE = Duration.ofMillis(3);

  private static final int LOG_BYTES_A_READ = 512 << 10;

  /**
   * A turn mostly waits for the disks, and the rest after it grows with that wait. So it takes
   * several regions, whose reads of one log also share calls. Very many regions are small ones.
   */
  private static final int FEWEST_REGIONS_A_TURN = 8;

  private static final int MOST_REGIONS_A_TURN = 32;
  private static final int WAITING_FOR_EACH_REGION = 128;
  private static final int READS_A_STEP = 4;

  private final Loop loop;
  private final ObjectStore objects;
  private final SharedLog log;
  private final Allowance memory;
  private final BackgroundBudget budget;
  private final Applier applier;
  private final Set<Inheritance> waiting = new LinkedHashSet<>();
  private boolean isRunning;

  Fetcher(
      Loop loop,
      ObjectStore objects,
      SharedLog log,
      Allowance memory,
      BackgroundBudget budget,
      Applier applier) {
    this.applier = applier;
    this.log = log;
    this.loop = loop;
    this.objects = objects;
    this.memory = memory;
    this.budget = budget;
  }

  /** Queues it. What fails, or finds no room, waits for the next briefing. */
  void fetchInTurn(Inheritance inheritance) {
    applier.applyInTurn(inheritance);
    if (inheritance.lacksData() && waiting.add(inheritance) && !isRunning) {
      isRunning = true;
      loop.execute(this::takeTurn);
    }
  }

  CompletableFuture<Done> fetchNow(Inheritance inheritance) {
    return fetchSome(inheritance)
        .thenComposeAsync(
            more -> more ? fetchNow(inheritance) : applier.applyNow(inheritance), loop);
  }

  private void takeTurn() {
    isRunning = !waiting.isEmpty();
    if (isRunning) {
      long began = loop.nanoTime();
      int count =
          Math.clamp(
              waiting.size() / WAITING_FOR_EACH_REGION, FEWEST_REGIONS_A_TURN, MOST_REGIONS_A_TURN);
      List<Inheritance> next = waiting.stream().limit(count).toList();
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
          applier.applyInTurn(inheritance);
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
        .handle((any, failure) -> failure == null && any && inheritance.lacksData());
  }

  private CompletableFuture<Boolean> step(Inheritance inheritance) {
    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    LogSpan gap = inheritance.nextGap();
    if (gap != null && memory.hasRoomFor(LOG_BYTES_A_READ)) {
      reads.add(inheritance.log.fetch(log, gap, LOG_BYTES_A_READ, _ -> inheritance.wantsLog()));
    }
    boolean readsLog = !reads.isEmpty();
    for (List<ObjectPart> parts : inheritance.nextReads(READS_A_STEP)) {
      if (Inheritance.isReadByOpening(parts.getFirst())
          ? memory.hasRoomFor(0)
          : !readsLog && hasRoomForPages(parts)) {
        reads.add(fetch(inheritance, parts));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reads.stream().anyMatch(CompletableFuture::join));
  }

  private boolean hasRoomForPages(List<ObjectPart> parts) {
    return memory.hasRoomForParts(parts.stream().mapToInt(ObjectPart::length).sum());
  }

  private CompletableFuture<Boolean> fetch(Inheritance inheritance, List<ObjectPart> parts) {
    ObjectPart first = parts.getFirst();
    Placement placement = requireNonNull(inheritance.hot()).placement();
    int length = parts.getLast().end() - first.offset();
    return objects
        .get(placement, inheritance.regionId, first.name(), first.offset(), length)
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
