package io.tallow.disk.upkeep;

import io.tallow.wire.DiskRequest.PactRecord;
import io.tallow.wire.DiskRequest.WitnessPact;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The coordinators' pacts that are void (S15). Each is an empty file, and they are rare. Peers pass
 * them on, so that a witness with a new disk has them again before it is up.
 */
public final class VoidPacts {
  private static final String FOLDER = "void-pacts";

  private final Loop loop;
  private final Volume volume;
  private final Set<Long> ids = new TreeSet<>();

  /** Reads the folder, and blocks. */
  public VoidPacts(Loop loop, Volume volume) throws IOException {
    this.loop = loop;
    this.volume = volume;
    volume.list(FOLDER).stream()
        .filter(name -> name.matches("[0-9a-f]{1,16}"))
        .forEach(name -> ids.add(Long.parseUnsignedLong(name, 16)));
  }

  public CompletableFuture<PactRecord> witness(WitnessPact request) {
    return record(request.voids() ? List.of(request.id()) : List.of())
        .thenApply(_ -> new PactRecord(ids.contains(request.id())));
  }

  List<Long> ids() {
    return List.copyOf(ids);
  }

  /** Always safe, even if too few witnesses recorded one: a void pact only vouches for nobody. */
  CompletableFuture<Done> learn(List<Long> voided) {
    return record(voided.stream().filter(id -> !ids.contains(id)).toList());
  }

  private CompletableFuture<Done> record(List<Long> voided) {
    if (voided.isEmpty()) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    return loop.offload(
            () -> {
              // Two peers may bring the same one at once.
              synchronized (this) {
                for (long id : voided) {
                  try (Volume.File file = volume.create(FOLDER + "/" + Long.toHexString(id))) {
                    file.sync();
                  }
                }
                volume.syncFolder(FOLDER);
              }
              return Done.DONE;
            })
        .thenApply(done -> {
          ids.addAll(voided);
          return done;
        });
  }
}
