package io.tallow.wire;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to rebuild one region as a checkpoint has it (S26).
 *
 * @param stamp only log records with a lower one count
 * @param cut and of those, only the ones from before this time
 * @param logs oldest first
 * @param correction the id of one that has committed and may still be staged, or 0
 * @param blockRows a row batch that has committed, and that the logs may lack
 */
@Since(6)
@SuppressWarnings("ArrayRecordComponent")
public record RegionCheckpoint(
    long stamp,
    LeaderTime cut,
    long nowNanos,
    long regionId,
    long epoch,
    KeyRange range,
    TableSchema schema,
    Placement placement,
    @Nullable ObjectName manifest,
    List<LogSpan> logs,
    long correction,
    byte @Nullable [] blockRows) {}
