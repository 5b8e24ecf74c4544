package io.tallow.coordinator.health;

import io.tallow.wire.NodeIdentity;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When this coordinator last stepped down for its host's health, and for whom. It outlasts terms.
 */
public final class LastHandOver {
  @Nullable NodeIdentity successor;
  long at;

  /** How long it bore a cut before that, or would have. */
  Duration borneCut = Duration.ZERO;
}
