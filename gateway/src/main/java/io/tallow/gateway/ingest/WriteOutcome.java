package io.tallow.gateway.ingest;

import io.tallow.wire.StorageRequest.Target;
import java.util.List;

/** A finished write: all that was not refused is durable, in these regions. */
public record WriteOutcome(List<Target> regions, long samples, Refusals refusals) {}
