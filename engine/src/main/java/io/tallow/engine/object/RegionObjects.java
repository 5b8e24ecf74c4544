package io.tallow.engine.object;

import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A region's folder of objects. Safe on any thread; futures may complete on any thread. */
public interface RegionObjects {
  /** For a manifest that is only looked at. */
  RegionObjects NONE =
      new RegionObjects() {
        @Override
        public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<ObjectName> write(byte[] bytes) {
          throw new UnsupportedOperationException();
        }
      };

  /** A length of -1 reads to the end. */
  CompletableFuture<byte[]> read(ObjectName name, int offset, int length);

  /** Returns a part if it is in memory, outside the engine's cache. */
  default byte @Nullable [] held(ObjectPart part) {
    return null;
  }

  /** Told of the {@link Section#REMOTE} that a region opens with, before any object is read. */
  default void openedWith(byte[] remote) {}

  /** Whether an object lies in an archive. No flush may wait for a read of it (S29). */
  default boolean isRemote(ObjectName name) {
    return false;
  }

  /** Names an object in an error. */
  default String describe(ObjectName name) {
    return name.toString();
  }

  /** Whether new objects may have small pages, which only builds of cluster version 6 can read. */
  default boolean takesSmallPages() {
    return false;
  }

  /** Whether their chunks may have summaries, which also takes cluster version 6. */
  default boolean takesChunkSummaries() {
    return false;
  }

  /** Stores an object durably under a fresh name. */
  CompletableFuture<ObjectName> write(byte[] bytes);
}
