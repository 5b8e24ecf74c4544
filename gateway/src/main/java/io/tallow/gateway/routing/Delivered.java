package io.tallow.gateway.routing;

import io.tallow.wire.StorageRequest.Target;
import java.util.List;

/**
 * How a write ended. Either way none of its batches can still be stored later.
 *
 * @param stale true if a table or its regions had changed: refresh, and plan all of it again (S5)
 * @param stored the regions that made their batch durable, each with the epoch that did so
 */
public record Delivered(boolean stale, List<Target> stored) {}
