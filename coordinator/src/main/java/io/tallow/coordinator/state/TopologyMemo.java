package io.tallow.coordinator.state;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is worked out again only when {@link ClusterState#topology()} has changed. */
public final class TopologyMemo<T> {
  private final ClusterState state;
  private final Supplier<T> source;
  private @Nullable T value;
  private long topology;

  public TopologyMemo(ClusterState state, Supplier<T> source) {
    this.state = state;
    this.source = source;
  }

  public T get() {
    if (value == null || topology != state.topology()) {
      topology = state.topology();
      value = source.get();
    }
    return value;
  }
}
