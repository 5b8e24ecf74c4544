package io.tallow.storage.heir;

import io.tallow.disk.SharedLog;
import io.tallow.model.memory.Room;
import io.tallow.wire.Briefing;
import io.tallow.wire.LogSpan;
import java.util.concurrent.CompletableFuture;

/** A region that its heir has opened, and to which it applies the log as that arrives. */
public interface Follower {
  /** Opens a region from the manifest that a briefing names. */
  interface Opener {
    CompletableFuture<Follower> open(
        long regionId, Briefing.Hot hot, Briefing.Origin origin, Room room);
  }

  /** Returns the part of the log that it needs next. The present owner's has no end. */
  LogSpan next();

  /** Takes the start of {@link #next}. It fails if there is no room, and must then be closed. */
  void apply(SharedLog.Page page);

  long heapBytes();

  void close();
}
