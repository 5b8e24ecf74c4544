package io.tallow.coordinator.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ArchiveState.Head;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Compares the folder with the committed head, before each round (S27). The path may lead to an
 * empty mount point, the store may have gone back, and a copy of this cluster may have written the
 * same history. It fails if the folder is not the archive's, and writes nothing there.
 *
 * @param head null before the history's first round
 */
record FolderCheck(History history, ArchiveState archive, @Nullable Head head) {
  enum Verdict {
    /** The history ends with the head, whose marker is written. */
    AGREES,
    /** The same, but an earlier marker of the head's chain is gone. */
    LACKS_A_MARKER,
    /** The head is gone, and so may be anything else. */
    IS_BEHIND,
    /** Another cluster has gone on with this history, or has pruned it. */
    IS_TAKEN
  }

  record Result(Verdict verdict, List<String> otherClaims) {}

  CompletableFuture<Result> run() {
    return folder()
        .claims()
        .thenCompose(claims ->
            (claims.contains(history.id()) ? compare() : claim(claims))
                .thenApply(verdict ->
                    new Result(
                        verdict, claims.stream().filter(id -> !id.equals(history.id())).toList())));
  }

  /**
   * For a history that has just been begun in another's place, or was forgotten by mistake. Its
   * claim comes before all its files, and before it reads a floor (S28).
   */
  private CompletableFuture<Verdict> claim(List<String> claims) {
    if (head != null && archive.refusesQueries()) {
      throw folder()
          .files()
          .unusable(
              "this cluster has handed over, and history " + history.id() + " has no claim there");
    }
    return folder()
        .histories()
        .thenCombine(history.floor(), Map::entry)
        .thenCompose(found -> {
          Head known = head != null ? head : archive.origin();
          if (known == null
              ? claims.isEmpty() && found.getKey().isEmpty()
              : !found.getKey().contains(known.history())) {
            throw folder().lacksClaim(history.id());
          }
          if (isPruned(found.getValue())) {
            return completedFuture(Verdict.IS_TAKEN);
          }
          if (head != null) {
            LoggerFactory.getLogger(FolderCheck.class)
                .warn(
                    "History {} was forgotten, but this cluster still writes it, and claims it again",
                    history.id());
          }
          return folder().claim(history.id()).thenCompose(_ -> compare());
        });
  }

  private boolean isPruned(long floor) {
    return floor > (head == null ? 1 : Chain.of(head).first());
  }

  private CompletableFuture<Verdict> compare() {
    Head last = head;
    CompletableFuture<List<Marker>> markers =
        last == null ? completedFuture(List.of()) : history.markers(Chain.of(last));
    return history
        .floor()
        .thenCombine(
            history.allChains(),
            (floor, chains) -> isPruned(floor) || chains.stream().anyMatch(this::isAnothers))
        .thenCombine(markers, Map::entry)
        .thenCompose(found -> {
          if (found.getKey()) {
            return completedFuture(Verdict.IS_TAKEN);
          }
          return last == null ? completedFuture(Verdict.AGREES) : compare(last, found.getValue());
        });
  }

  private boolean isAnothers(Chain chain) {
    return head == null
        || (chain.first() >= Chain.of(head).first() && !chain.equals(Chain.of(head)));
  }

  private CompletableFuture<Verdict> compare(Head last, List<Marker> markers) {
    Marker own = Marker.of(last);
    List<Marker> others = markers.stream().filter(each -> !each.equals(own)).toList();
    long earlier =
        others.stream()
            .mapToLong(Marker::round)
            .filter(round -> round < own.round())
            .distinct()
            .count();
    if (earlier < others.size()) {
      return completedFuture(Verdict.IS_TAKEN);
    }
    Verdict ifWritten =
        earlier == own.round() - own.chain().first() ? Verdict.AGREES : Verdict.LACKS_A_MARKER;
    // Its archivist may have died between the commit and the marker.
    return history
        .files()
        .readIfSound(history.fileOf(own))
        .thenCompose(marker ->
            marker.isPresent()
                ? completedFuture(ifWritten)
                : history
                    .files()
                    .readIfSound(last.file())
                    .thenCompose(round ->
                        round.isPresent()
                            ? history.publish(last).thenApply(_ -> ifWritten)
                            : completedFuture(Verdict.IS_BEHIND)));
  }

  private ArchiveFolder folder() {
    return history.folder();
  }
}
