package io.tallow.coordinator.state;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is worked out again only when {@link ClusterState#topology()} has changed. */
public final class TopologyMemo<T> {
  private final LongSupplier changes;
  private final Supplier<T> source;
  private @Nullable T value;
  private long topology;

  public TopologyMemo(ClusterState state, Supplier<T> source) {
    this(state::topology, source);
  }

  private TopologyMemo(LongSupplier changes, Supplier<T> source) {
    this.changes = changes;
    this.source = source;
  }

  /** For a value that changes of leases leave valid. */
  public static <T> TopologyMemo<T> ofNodes(ClusterState state, Supplier<T> source) {
    return new TopologyMemo<>(state::nodeChanges, source);
  }

  public T get() {
    if (value == null || topology != changes.getAsLong()) {
      topology = changes.getAsLong();
      value = source.get();
    }
    return value;
  }
}
