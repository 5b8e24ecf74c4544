package io.tallow.storage.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.SharedLog;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.Pack;
import io.tallow.storage.region.Change;
import io.tallow.storage.region.CheckpointedRegion;
import io.tallow.storage.region.Services;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.ArchiveLog;
import io.tallow.wire.ArchiveRequest.ArchiveRegions;
import io.tallow.wire.ArchiveRequest.Destination;
import io.tallow.wire.Archived;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** A storage node's part in a round of the archive. It reads no region that it serves. */
final class ArchiveExports {
  /** The archivist asks again every few seconds, and may have missed the reply in between. */
  private static final Duration RESULT_LASTS = Duration.ofSeconds(5);

  private final Services services;
  private final CopyMemory memory;
  private final CopyPace pace;
  private final Map<Destination, CompletableFuture<?>> tasks = new HashMap<>();

  ArchiveExports(Services services, CopyMemory memory, CopyPace pace) {
    this.pace = pace;
    this.services = services;
    this.memory = memory;
  }

  CompletableFuture<?> copy(ArchiveRegions request) {
    return once(
        request.to(),
        folder ->
            new ArchivedObjects(services, memory, pace, folder, request.to())
                .copy(request.regions()));
  }

  CompletableFuture<?> copy(ArchiveLog request) {
    return once(request.to(), folder -> copyPiece(request, folder));
  }

  CompletableFuture<?> readBack(ArchiveRequest.ReadBack request) {
    return once(request.to(), folder -> new ArchiveInspection(folder, pace, request).run());
  }

  private <R> CompletableFuture<?> once(
      Destination to, Function<ArchiveFolder, CompletableFuture<R>> work) {
    CompletableFuture<?> task = tasks.get(to);
    if (task == null) {
      var folder = new ArchiveFolder(services.loop(), to.folder());
      task = folder.requireSameAs(to).thenCompose(_ -> work.apply(folder));
      tasks.put(to, task);
      task.whenComplete((_, _) -> services.loop().schedule(RESULT_LASTS, () -> tasks.remove(to)));
    }
    return task.copy();
  }

  private CompletableFuture<Archived.LogPiece> copyPiece(ArchiveLog request, ArchiveFolder folder) {
    var piece = new AtomicReference<Archived.LogPiece>();
    return memory
        .toFolder(
            request.to().folder(),
            () -> {
              var pack = new Pack(folder.newFile(request.to().history(), request.to().round()));
              return readPages(request, request.firstEntry(), new ArrayList<>(), 0)
                  .thenCompose(pages ->
                      services
                          .loop()
                          .offload(() -> {
                            piece.set(pieceOf(request, pages, pack));
                            return pack.toBytes();
                          }));
            },
            parcel -> folder.files().write(requireNonNull(piece.get()).directory().file(), parcel))
        .thenApply(_ -> requireNonNull(piece.get()))
        // The directory comes last in its file.
        .thenCompose(made -> pace.restAfter(made.directory().offset()).thenApply(_ -> made));
  }

  private CompletableFuture<List<SharedLog.Entries>> readPages(
      ArchiveLog request, long first, List<SharedLog.Entries> pages, long bytes) {
    if (first == request.endEntry() || Pack.isFullWith(bytes)) {
      return completedFuture(pages);
    }
    return CheckpointedRegion.lost(
            services.log().readAll(request.segments(), first, request.endEntry()))
        .thenCompose(page -> {
          pages.add(page);
          long more = page.records().stream().mapToLong(each -> each.payload().length).sum();
          return readPages(request, page.endEntry(), pages, bytes + more);
        });
  }

  private static Archived.LogPiece pieceOf(
      ArchiveLog request, List<SharedLog.Entries> pages, Pack pack) {
    long highestStamp =
        pages.stream()
            .flatMap(page -> page.records().stream())
            .mapToLong(record -> Change.stampOf(record.payload()))
            .max()
            .orElse(0);
    return new Archived.LogPiece(
        request.lease(),
        request.firstEntry(),
        pages.getLast().endEntry(),
        highestStamp,
        LogPieces.write(pages, pack));
  }
}
