package io.tallow.wire;

import io.tallow.model.version.Since;

/**
 * A time on the monotonic clock of one leader, at which a checkpoint cuts the logs (S26).
 *
 * @param clock names the spell in which that leader shares its time. It is the index of a change
 *     that began the spell, so later spells have higher ones.
 */
@Since(6)
public record LeaderTime(long clock, long nanos) {}
