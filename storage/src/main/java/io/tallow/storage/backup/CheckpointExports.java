package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ObjectName;
import io.tallow.storage.region.CheckpointedRegion;
import io.tallow.storage.region.Services;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A storage node's part in the backup of a checkpoint. */
final class CheckpointExports {
  /** Each holds up to a memtable. They are counted by folder, so one that hangs stops no other. */
  private static final int REBUILDS_A_FOLDER = 8;

  private record Rebuild(String backupId, long stamp, long regionId) {}

  /** The rebuilds for one folder. */
  private static final class Turns {
    final Deque<CompletableFuture<Done>> waiting = new ArrayDeque<>();
    int running;
  }

  private final Services services;
  private final CopyMemory memory;
  private final Map<String, Turns> turns = new HashMap<>();
  private final Map<Rebuild, CompletableFuture<RegionRequest.Rebuilt>> rebuilds = new HashMap<>();
  private final Map<RegionRequest.ExportObjects, CompletableFuture<Done>> exports = new HashMap<>();

  CheckpointExports(Services services, CopyMemory memory) {
    this.services = services;
    this.memory = memory;
  }

  CompletableFuture<RegionRequest.Rebuilt> rebuild(RegionRequest.Rebuild request) {
    return BackupCopies.join(
        rebuilds,
        new Rebuild(request.backupId(), request.region().stamp(), request.region().regionId()),
        () ->
            inTurn(
                request.folder(),
                () ->
                    CheckpointedRegion.rebuild(services, request.region())
                        .thenCompose(flushed -> store(request, flushed))));
  }

  private CompletableFuture<RegionRequest.Rebuilt> store(
      RegionRequest.Rebuild request, CheckpointedRegion.Flushed flushed) {
    var folder = new BackupFolder(services.loop(), request.folder());
    CompletableFuture<Done> stored =
        flushed.made().isEmpty()
            ? completedFuture(Done.DONE)
            : folder.checkClaim(request.backupId());
    for (var object : flushed.made().entrySet()) {
      String file = BackupFolder.objectFile(request.filedUnder(), object.getKey());
      stored =
          stored.thenCompose(_ ->
              memory.toFolder(
                  folder.path(),
                  () -> completedFuture(object.getValue()),
                  parcel -> folder.write(file, parcel)));
    }
    List<ObjectName> older =
        flushed.contents().objects().stream()
            .filter(name -> !flushed.made().containsKey(name))
            .toList();
    return stored.thenApply(_ -> new RegionRequest.Rebuilt(flushed.contents(), older));
  }

  CompletableFuture<Done> export(RegionRequest.ExportObjects request) {
    var folder = new BackupFolder(services.loop(), request.folder());
    return BackupCopies.join(
        exports,
        request,
        () -> {
          CompletableFuture<Done> copied = folder.checkClaim(request.backupId());
          for (ObjectName name : request.objects()) {
            copied = copied.thenCompose(_ -> copy(request, name, folder));
          }
          return copied;
        });
  }

  /** Media decay without a sign, so each backup reads every file that it shares. */
  private CompletableFuture<Done> copy(
      RegionRequest.ExportObjects request, ObjectName name, BackupFolder folder) {
    String file = BackupFolder.objectFile(request.filedUnder(), name);
    return memory.toFolder(
        folder.path(),
        () ->
            CheckpointedRegion.lost(
                services.objects().get(request.placement(), request.regionId(), name, 0, -1)),
        parcel ->
            folder
                .holds(file, parcel)
                .thenCompose(
                    held -> held ? completedFuture(Done.DONE) : folder.write(file, parcel)));
  }

  private <R> CompletableFuture<R> inTurn(String folder, Supplier<CompletableFuture<R>> work) {
    var turn = new CompletableFuture<Done>();
    Turns ofFolder = turns.computeIfAbsent(folder, _ -> new Turns());
    ofFolder.waiting.add(turn);
    admit(folder, ofFolder);
    return turn.thenComposeAsync(_ -> work.get(), services.loop())
        .whenComplete((_, _) -> {
          ofFolder.running--;
          admit(folder, ofFolder);
        });
  }

  /** Small regions go side by side. While the memtables are large, one goes at a time. */
  private void admit(String folder, Turns ofFolder) {
    int most =
        services.engine().memtableBytes() < services.config().inheritanceLimit() / 2
            ? REBUILDS_A_FOLDER
            : 1;
    while (ofFolder.running < most && !ofFolder.waiting.isEmpty()) {
      ofFolder.running++;
      ofFolder.waiting.remove().complete(Done.DONE);
    }
    if (ofFolder.running == 0) {
      turns.remove(folder);
    }
  }
}
