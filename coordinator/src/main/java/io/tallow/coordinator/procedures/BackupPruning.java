package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.procedures.BackupIndex.Header;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.wire.Done;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Deletes the backups before the last few, and the objects that those few do not name. It takes
 * only objects that were in the folder before the job began, and that the job did not need. No
 * later backup will use their names, so its requests may arrive at any time.
 *
 * @param found the objects at its start, with those that failed backups have left
 */
record BackupPruning(BackupIndex index, Backup.Job job, List<String> found) {
  /** The objects that a backup names, as far as its header and tables can be read. */
  private record Named(Set<String> objects, boolean isWhole) {}

  /** A deposed leader may get here after a later backup, whose count of kept ones then holds. */
  CompletableFuture<Done> run() {
    return index
        .headersAfter(0)
        .thenCompose(headers ->
            !headers.isEmpty()
                    && headers.lastEntry().getValue().filter(last -> last.isOf(job)).isPresent()
                ? keep(headers, job.keep(), new Named(new HashSet<>(), true))
                : completedFuture(Done.DONE));
  }

  /** One whose header or tables are damaged does not count, and goes when its turn comes. */
  private CompletableFuture<Done> keep(
      SortedMap<Integer, Optional<Header>> headers, int count, Named needed) {
    if (count == 0 || headers.isEmpty()) {
      return Parallel.inTurn(
              List.copyOf(headers.keySet()),
              number -> delete(number, requireNonNull(headers.get(number)), needed.objects()))
          .thenCompose(done -> needed.isWhole() ? sweep(needed.objects()) : completedFuture(done));
    }
    return named(headers.lastEntry().getValue())
        .thenCompose(named -> {
          needed.objects().addAll(named.objects());
          return keep(
              headers.headMap(headers.lastKey()),
              named.isWhole() ? count - 1 : count,
              new Named(needed.objects(), needed.isWhole() && named.isWhole()));
        });
  }

  private CompletableFuture<Done> sweep(Set<String> needed) {
    return index.folder().delete(found.stream().filter(file -> !needed.contains(file)).toList());
  }

  /** The header goes first, so that no backup is listed without its objects. */
  private CompletableFuture<Done> delete(int number, Optional<Header> header, Set<String> needed) {
    return named(header)
        .thenCompose(named -> {
          named.objects().removeAll(needed);
          return index
              .deleteHeader(number)
              .thenCompose(_ -> index.folder().delete(named.objects()));
        })
        .thenCompose(done -> header.map(index::deleteTables).orElse(completedFuture(done)));
  }

  private CompletableFuture<Named> named(Optional<Header> sound) {
    Set<String> objects = new HashSet<>();
    if (sound.isEmpty()) {
      return completedFuture(new Named(objects, false));
    }
    Header header = sound.get();
    Set<Integer> damaged = new HashSet<>();
    return Parallel.each(
            index.folder().loop(),
            IntStream.range(0, header.tables()).iterator(),
            number ->
                index
                    .readTableIfSound(header.edition(), number)
                    .thenAccept(table ->
                        table.ifPresentOrElse(
                            copy -> addObjects(copy, objects), () -> damaged.add(number))))
        .thenApply(_ -> new Named(objects, damaged.isEmpty()));
  }

  private static void addObjects(BackupIndex.TableCopy table, Set<String> files) {
    for (BackupIndex.Part part : table.parts()) {
      part.contents()
          .objects()
          .forEach(object -> files.add(BackupFolder.objectFile(part.regionId(), object)));
    }
  }
}
