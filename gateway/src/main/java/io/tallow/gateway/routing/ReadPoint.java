package io.tallow.gateway.routing;

import io.tallow.wire.CorrectionCut;
import org.jspecify.annotations.Nullable;

/** Which state of a table a scan reads. See {@code StorageRequest.Scan}. */
public record ReadPoint(long snapshot, @Nullable CorrectionCut cut) {
  public static final ReadPoint PRESENT = new ReadPoint(0, null);
}
