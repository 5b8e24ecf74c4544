package io.tallow.wire;

import java.util.List;

/** Requests to a disk node. */
public sealed interface DiskRequest<R> extends Request<R> {
  /** Deletes the folders of dropped regions. */
  record DeleteRegions(List<Long> regionIds) implements DiskRequest<Done> {}
}
