package io.tallow.storage.backup;

import io.tallow.disk.backup.Parcel;
import io.tallow.engine.Engine;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lets only so many objects be on their way to or from backups as their share has room for. A copy
 * that stalls in its folder loses its room to other folders, and begins again once it has returned.
 * Every step must complete on the loop.
 */
public final class CopyMemory {
  /** An object is held as it was read, and again as it is sent. */
  private static final long COPIES = 2;

  /** A copy has stalled if it moves less than this within its patience. */
  private static final long PROGRESS_BYTES = 1 << 20;

  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(1);

  /**
   * Each try gets longer, so that two slow folders cannot undo each other's work for ever. But no
   * copy waits for another longer than it would itself be waited for, so a quick folder never waits
   * long.
   */
  private static final int PATIENCE_GROWTH = 4;

  private final Loop loop;
  private final LongConsumer displaceCaches;
  private final long capacity;
  private final List<Copy> waiting = new ArrayList<>();
  private final List<Copy> inFolders = new ArrayList<>();
  private final Map<String, Integer> begun = new HashMap<>();
  private long held;
  private boolean watching;

  /** One try. */
  private final class Copy {
    final String folder;
    final Parcel parcel = new Parcel();
    final CompletableFuture<Done> room = new CompletableFuture<>();

    /** Until it has been read, an object of unknown size counts as one of the largest. */
    final long unreadBytes;

    Duration patience;
    long charged;
    long moved;
    long movedAt;

    Copy(String folder, long unreadBytes, Duration patience) {
      this.unreadBytes = unreadBytes;
      this.folder = folder;
      this.patience = patience;
    }

    void charge(long bytes) {
      held += bytes - charged;
      displaceCaches.accept(bytes - charged);
      charged = bytes;
    }

    void hold(long objectBytes) {
      charge(COPIES * objectBytes);
      admit();
    }

    <T> CompletableFuture<T> inFolder(Function<Parcel, CompletableFuture<T>> work) {
      CompletableFuture<T> result = work.apply(parcel);
      movedAt = loop.nanoTime();
      inFolders.add(this);
      watch();
      return result.whenComplete((_, _) -> inFolders.remove(this));
    }

    boolean hasStalled() {
      if (parcel.moved() - moved >= PROGRESS_BYTES) {
        moved = parcel.moved();
        movedAt = loop.nanoTime();
      }
      return loop.nanoTime() - movedAt >= allowance().toNanos();
    }

    Duration allowance() {
      return Stream.concat(
              Stream.of(this), waiting.stream().filter(other -> !other.folder.equals(folder)))
          .map(copy -> copy.patience)
          .min(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  public CopyMemory(Loop loop, long capacity, LongConsumer displaceCaches) {
    this.displaceCaches = displaceCaches;
    this.loop = loop;
    this.capacity = capacity;
  }

  public CompletableFuture<Done> toFolder(
      String folder,
      Supplier<CompletableFuture<byte[]>> read,
      Function<Parcel, CompletableFuture<Done>> write) {
    return run(
        new Copy(folder, roomFor(0), FIRST_PATIENCE),
        copy ->
            read.get()
                .thenCompose(bytes -> {
                  copy.hold(bytes.length);
                  copy.parcel.load(bytes);
                  return copy.inFolder(write);
                }));
  }

  private static long roomFor(int mostBytes) {
    return COPIES
        * (mostBytes == 0
            ? Engine.MOST_OBJECT_BYTES
            : Math.min(mostBytes, Engine.MOST_OBJECT_BYTES));
  }

  /** {@code mostBytes} is 0 if the object's size is unknown. */
  CompletableFuture<Done> fromFolder(
      String folder,
      int mostBytes,
      Function<Parcel, CompletableFuture<byte[]>> read,
      Function<byte[], CompletableFuture<Done>> write) {
    return run(
        new Copy(folder, roomFor(mostBytes), FIRST_PATIENCE),
        copy ->
            copy.inFolder(read)
                .thenCompose(bytes -> {
                  copy.parcel.checkNotRecalled();
                  copy.hold(bytes.length);
                  return write.apply(bytes);
                }));
  }

  private CompletableFuture<Done> run(Copy copy, Function<Copy, CompletableFuture<Done>> steps) {
    waiting.add(copy);
    admit();
    return copy.room
        .thenCompose(_ -> steps.apply(copy))
        .whenComplete((_, _) -> {
          begun.compute(copy.folder, (_, count) -> count == null || count == 1 ? null : count - 1);
          copy.hold(0);
        })
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof Parcel.RecalledException
                ? run(new Copy(copy.folder, copy.unreadBytes, copy.patience), steps)
                : CompletableFuture.failedFuture(failure));
  }

  /** The folder with the fewest copies under way goes first, so one that hangs goes last. */
  private void admit() {
    while (!waiting.isEmpty()) {
      Copy next =
          Collections.min(
              waiting, Comparator.comparingInt(copy -> begun.getOrDefault(copy.folder, 0)));
      if (held + next.unreadBytes > capacity) {
        break;
      }
      waiting.remove(next);
      begun.merge(next.folder, 1, Integer::sum);
      next.charge(next.unreadBytes);
      loop.execute(() -> next.room.complete(Done.DONE));
    }
    watch();
  }

  private void watch() {
    if (!watching && inOthersWay().findAny().isPresent()) {
      watching = true;
      loop.schedule(FIRST_PATIENCE.dividedBy(4), this::recallStalled);
    }
  }

  private void recallStalled() {
    watching = false;
    for (Copy copy : inOthersWay().filter(Copy::hasStalled).toList()) {
      inFolders.remove(copy);
      copy.patience =
          Collections.max(List.of(copy.patience, copy.allowance().multipliedBy(PATIENCE_GROWTH)));
      copy.parcel.recall();
      copy.charge(0);
    }
    admit();
  }

  private Stream<Copy> inOthersWay() {
    List<String> wanting = waiting.stream().map(copy -> copy.folder).distinct().limit(2).toList();
    return inFolders.stream()
        .filter(copy -> wanting.stream().anyMatch(folder -> !folder.equals(copy.folder)));
  }
}
