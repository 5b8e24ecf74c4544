package io.tallow.disk.node;

import io.tallow.wire.DiskRequest.PactRecord;
import io.tallow.wire.DiskRequest.WitnessPact;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;

/**
 * The coordinators' pacts that were voided here (S15). Each is an empty file, and they are rare.
 */
final class VoidPacts {
  private static final String FOLDER = "void-pacts";

  private VoidPacts() {}

  /** Blocks. */
  static PactRecord witness(Volume volume, WitnessPact request) throws IOException {
    String name = Long.toHexString(request.id());
    if (request.voids()) {
      try (Volume.File file = volume.create(FOLDER + "/" + name)) {
        file.sync();
      }
      volume.syncFolder(FOLDER);
    }
    return new PactRecord(volume.list(FOLDER).contains(name));
  }
}
