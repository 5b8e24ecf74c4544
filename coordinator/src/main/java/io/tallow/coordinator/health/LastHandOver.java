package io.tallow.coordinator.health;

import io.tallow.wire.NodeIdentity;
import org.jspecify.annotations.Nullable;

/** When this coordinator last stepped down as slow or starved, and for whom. It outlasts terms. */
public final class LastHandOver {
  @Nullable NodeIdentity successor;
  long at;
}
