package io.tallow.engine;

import static java.util.Objects.requireNonNull;

import io.tallow.engine.object.RegionObjects;
import io.tallow.model.ObjectName;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A folder of objects in memory, whose answers come through an executor. */
final class MemoryFolder implements RegionObjects {
  final Map<ObjectName, byte[]> objects = new ConcurrentHashMap<>();
  final AtomicLong reads = new AtomicLong();
  final AtomicLong bytesRead = new AtomicLong();
  final AtomicLong bytesWritten = new AtomicLong();

  boolean takesSmallPages = true;
  boolean takesChunkSummaries = true;
  private final AtomicLong nextSequence = new AtomicLong();
  private final Executor answers;

  MemoryFolder(Executor answers) {
    this.answers = answers;
  }

  @Override
  public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
    return CompletableFuture.supplyAsync(
        () -> {
          byte[] object = requireNonNull(objects.get(name), "the object was deleted");
          byte[] part =
              Arrays.copyOfRange(object, offset, length < 0 ? object.length : offset + length);
          reads.incrementAndGet();
          bytesRead.addAndGet(part.length);
          return part;
        },
        answers);
  }

  @Override
  public CompletableFuture<ObjectName> write(byte[] bytes) {
    ObjectName name = new ObjectName(1, nextSequence.getAndIncrement());
    objects.put(name, bytes);
    bytesWritten.addAndGet(bytes.length);
    return CompletableFuture.supplyAsync(() -> name, answers);
  }

  @Override
  public boolean takesSmallPages() {
    return takesSmallPages;
  }

  @Override
  public boolean takesChunkSummaries() {
    return takesChunkSummaries;
  }

  void takeOver(MemoryFolder other) {
    objects.putAll(other.objects);
    nextSequence.set(other.nextSequence.get());
  }

  long storedBytes() {
    return objects.values().stream().mapToLong(object -> object.length).sum();
  }
}
