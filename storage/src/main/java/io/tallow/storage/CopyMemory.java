package io.tallow.storage;

import io.tallow.engine.Engine;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Lets only so many objects be on their way to or from backups as their share has room for. */
final class CopyMemory {
  /** An object is held as it was read, and again as it is sent. */
  private static final long COPIES = 2;

  /** Until it has been read, an object counts as one of the largest. */
  private static final long UNREAD_BYTES = COPIES * Engine.MOST_OBJECT_BYTES;

  private final Loop loop;
  private final LongConsumer displaceCaches;
  private final long capacity;
  private final Queue<CompletableFuture<Done>> waiting = new ArrayDeque<>();
  private long held;

  CopyMemory(Loop loop, long capacity, LongConsumer displaceCaches) {
    this.displaceCaches = displaceCaches;
    this.loop = loop;
    this.capacity = capacity;
  }

  /** Both steps must complete on the loop. */
  <T> CompletableFuture<T> copy(
      Supplier<CompletableFuture<byte[]>> read, Function<byte[], CompletableFuture<T>> write) {
    CompletableFuture<Done> room = new CompletableFuture<>();
    waiting.add(room);
    add(0);
    return room.thenCompose(_ -> read.get())
        .whenComplete((bytes, _) -> add((bytes == null ? 0 : COPIES * bytes.length) - UNREAD_BYTES))
        .thenCompose(bytes ->
            CompletableFuture.completedFuture(bytes)
                .thenCompose(write)
                .whenComplete((_, _) -> add(-COPIES * bytes.length)));
  }

  private void add(long bytes) {
    long before = held;
    held += bytes;
    while (!waiting.isEmpty() && held + UNREAD_BYTES <= capacity) {
      held += UNREAD_BYTES;
      CompletableFuture<Done> room = waiting.remove();
      loop.execute(() -> room.complete(Done.DONE));
    }
    displaceCaches.accept(held - before);
  }
}
