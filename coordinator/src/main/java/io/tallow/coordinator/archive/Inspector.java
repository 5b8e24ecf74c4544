package io.tallow.coordinator.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Loss;
import io.tallow.wire.ArchiveState.Head;
import io.tallow.wire.Done;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads back the files that the latest round needs, while the cluster can still replace them.
 *
 * <p>After each round it takes a few regions, log pieces and rounds, in rotation. A lost file is
 * seldom alone, so after a find it takes all of them, as it does for a hand-over. Either way every
 * file that it takes must be there at its full length, and checksums are verified within a budget.
 */
final class Inspector {
  private static final int ITEMS_A_REQUEST = 4;
  private static final int NODES_A_REQUEST = 4;
  private static final long BYTES_A_REQUEST = 2 << 20;
  private static final long BYTES_A_NODE_FOR_ALL = 256 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** For a file that cannot be replaced, and so is found each time. */
  private static final int ROUNDS_BETWEEN_SEARCHES = 60;

  private final Archivist archivist;
  private final History history;
  private final Workers workers;

  /** One without a region or a lease is of the chain itself. */
  private final Set<Loss> toMend = new LinkedHashSet<>();

  private final Set<Loss> mended = new HashSet<>();
  private boolean isRunning;
  private long searchesAllFrom = Long.MAX_VALUE;

  /** An object is read whole, so this may fall below zero. */
  private long credit;

  private long checkedStamp;
  private @Nullable String lostForGood;
  private @Nullable String failure;

  Inspector(Archivist archivist, History history, Workers workers) {
    this.archivist = archivist;
    this.history = history;
    this.workers = workers;
  }

  long checkedStamp() {
    return checkedStamp;
  }

  @Nullable String error() {
    if (!toMend.isEmpty()) {
      return describe(toMend.iterator().next()) + "; what it held is copied again";
    }
    return lostForGood != null ? lostForGood : failure;
  }

  static String describe(Loss loss) {
    return loss.file() + " is missing or damaged";
  }

  /** What the next round must replace. */
  List<Loss> losses() {
    return List.copyOf(toMend);
  }

  void noteMended(List<Loss> losses) {
    losses.forEach(toMend::remove);
    mended.addAll(losses);
  }

  /** Has the next round copy anew what was lost. Gives the first round that may have needed it. */
  long forget(List<Loss> losses, Holdings holdings, Head head) {
    holdings.forgetRegions(losses.stream().map(Loss::regionId).collect(Collectors.toSet()));
    losses.forEach(loss -> holdings.forgetLog(loss.lease()));
    return losses.stream()
        .mapToLong(loss ->
            loss.regionId() == 0 && loss.lease() == 0
                ? Chain.of(head).first()
                : ArchiveFolder.firstRoundWith(history.id(), loss.file()))
        .min()
        .orElseThrow();
  }

  /** Completes with whether it has found something to mend. */
  CompletableFuture<Boolean> afterRound(Head head, Holdings.Image needed, boolean handsOver) {
    if (isRunning || !toMend.isEmpty()) {
      return completedFuture(!isRunning);
    }
    isRunning = true;
    boolean takesAll = handsOver || head.round() >= searchesAllFrom;
    return find(head, needed, takesAll)
        .thenCompose(found ->
            found.isEmpty() || takesAll
                ? completedFuture(found)
                : find(head, needed, true)
                    .thenApply(more -> {
                      found.addAll(more);
                      return found;
                    }))
        .handle((found, failed) -> {
          isRunning = false;
          failure =
              failed == null
                  ? null
                  : "its files cannot be read back: " + TallowException.of(failed).getMessage();
          // Pruning may have overtaken a long search.
          if (found != null
              && archivist.archive().floorOf(history.id()).round() <= Chain.of(head).first()) {
            note(head, found, takesAll);
          }
          return !toMend.isEmpty();
        });
  }

  private void note(Head head, List<Loss> found, boolean tookAll) {
    if (tookAll && found.isEmpty()) {
      checkedStamp = head.stamp();
      searchesAllFrom = Long.MAX_VALUE;
      lostForGood = null;
      mended.clear();
    }
    for (Loss loss : found) {
      // An attached region has no other copy of an object that it has yet to fetch.
      if (mended.contains(loss)) {
        lostForGood = describe(loss) + ", and this cluster has no copy of it";
      } else {
        toMend.add(loss);
      }
    }
    if (!found.isEmpty()) {
      searchesAllFrom = toMend.isEmpty() ? head.round() + ROUNDS_BETWEEN_SEARCHES : 0;
    }
  }

  private CompletableFuture<List<Loss>> find(Head head, Holdings.Image needed, boolean takesAll) {
    int nodes = Math.max(1, workers.count());
    int forAll =
        Math.ceilDiv(Math.max(needed.manifests().size(), needed.pieces().size()), ITEMS_A_REQUEST);
    int requests = takesAll ? forAll : Math.min(forAll, Math.ceilDiv(nodes, NODES_A_REQUEST));
    if (!takesAll) {
      credit = Math.min(0, credit) + requests * BYTES_A_REQUEST;
    }
    long bytes =
        (takesAll ? nodes * BYTES_A_NODE_FOR_ALL : Math.max(0, credit)) / Math.max(1, requests);
    List<Loss> found = new ArrayList<>();
    return Parallel.each(
            archivist.loop(),
            IntStream.range(0, requests).boxed().iterator(),
            request -> {
              long turn = takesAll ? request : head.round() * requests + request;
              return workers
                  .run(
                      Workers.ANY,
                      PATIENCE,
                      to ->
                          new ArchiveRequest.ReadBack(
                              to,
                              slice(needed.manifests(), turn, takesAll),
                              slice(needed.pieces(), turn, takesAll),
                              bytes))
                  .thenAccept(findings -> {
                    found.addAll(findings.losses());
                    credit -= takesAll ? 0 : findings.bytesRead();
                  });
            })
        .thenCompose(_ -> history.markers(Chain.of(head)))
        .thenCompose(markers ->
            Parallel.inTurn(
                takesAll || markers.isEmpty()
                    ? markers
                    : List.of(markers.get(archivist.loop().random().nextInt(markers.size()))),
                marker -> inspect(marker, found)))
        .thenApply(_ -> found);
  }

  private CompletableFuture<Done> inspect(Marker marker, List<Loss> found) {
    return history
        .findDamage(marker)
        .thenApply(file -> {
          file.ifPresent(each -> found.add(new Loss(each, 0, 0)));
          return Done.DONE;
        });
  }

  /** Unless it takes each {@code once}, it begins again at the start. */
  private static <T> List<T> slice(List<T> all, long turn, boolean once) {
    long slices = Math.ceilDiv(all.size(), ITEMS_A_REQUEST);
    long number = once || slices == 0 ? turn : turn % slices;
    return all.stream().skip(number * ITEMS_A_REQUEST).limit(ITEMS_A_REQUEST).toList();
  }
}
