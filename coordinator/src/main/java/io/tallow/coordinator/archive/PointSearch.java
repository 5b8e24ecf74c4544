package io.tallow.coordinator.archive;

import static io.tallow.coordinator.archive.Kept.time;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.coordinator.archive.Kept.Answer;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.Archived.Point;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Reports;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what an archive can restore, and the checkpoint that an operator means. */
public record PointSearch(ArchiveFolder folder) {
  public CompletableFuture<List<Reports.History>> list() {
    return histories()
        .thenCompose(all ->
            Parallel.map(
                loop(),
                all,
                each ->
                    stretches(each)
                        .thenApply(found ->
                            new Reports.History(each.history().id(), each.isClaimed(), found))));
  }

  /** The longest among its histories, or 0 if none has a round. */
  public CompletableFuture<Long> keepMillis() {
    var longest = new AtomicLong();
    return folder
        .histories()
        .thenCompose(ids ->
            Parallel.inTurn(
                ids,
                id ->
                    new History(folder, id)
                        .keepMillis()
                        .thenAccept(keep -> longest.accumulateAndGet(keep, Math::max))))
        .thenApply(_ -> longest.get());
  }

  private CompletableFuture<List<Reports.Stretch>> stretches(Kept kept) {
    List<List<Chain>> unbroken = new ArrayList<>();
    for (Chain chain : kept.chains()) {
      if (unbroken.isEmpty()
          || chain.followsAGap()
          || isAfterAStep(unbroken.getLast().getLast(), chain)) {
        unbroken.add(new ArrayList<>());
      }
      unbroken.getLast().add(chain);
    }
    return kept.history()
        .damage()
        .thenCompose(damage ->
            Parallel.map(
                loop(),
                unbroken,
                chains ->
                    kept.history()
                        .markers(chains.getLast())
                        .thenApply(markers -> {
                          Marker last =
                              markers.isEmpty()
                                  ? Marker.firstOf(chains.getLast())
                                  : markers.getLast();
                          return new Reports.Stretch(
                              chains.getFirst().millis(),
                              last.millis(),
                              markers.isEmpty()
                                  || damage.stream()
                                      .anyMatch(each ->
                                          each.first() <= last.round()
                                              && chains.getFirst().first() < each.end()));
                        })));
  }

  /** A round that takes longer than the entries are kept is followed by a gap. */
  private static boolean isAfterAStep(Chain before, Chain chain) {
    long millis = chain.millis() - before.millis();
    return millis < 0
        || millis > Rounds.LONGEST_CHAIN.plus(RecentEntries.KEPT_FOR).multipliedBy(2).toMillis();
  }

  /** Those that have a claim or a round. */
  private CompletableFuture<List<Kept>> histories() {
    return folder
        .histories()
        .thenCombine(folder.claims(), Map::entry)
        .thenCompose(found ->
            Parallel.map(
                loop(),
                Stream.concat(found.getKey().stream(), found.getValue().stream())
                    .distinct()
                    .sorted()
                    .toList(),
                id -> {
                  var history = new History(folder, id);
                  return history
                      .chains()
                      .thenApply(
                          chains -> new Kept(history, found.getValue().contains(id), chains));
                }))
        .thenApply(all ->
            all.stream().filter(each -> each.isClaimed() || !each.chains().isEmpty()).toList());
  }

  /** {@code own} is the cluster's history, if its archive is in this folder. */
  CompletableFuture<Point> find(Wish wish, @Nullable String own) {
    return histories()
        .thenCompose(all -> {
          if (all.stream().allMatch(each -> each.chains().isEmpty())) {
            throw folder.files().unusable("it holds no complete round of an archive");
          }
          String id = wish.history() != null ? wish.history() : implied(wish, own, all);
          return find(
              all.stream()
                  .filter(each -> each.history().id().equals(id) && !each.chains().isEmpty())
                  .findAny()
                  .orElseThrow(() ->
                      folder
                          .files()
                          .unusable(
                              "it has no rounds of history " + id + "; tallow backups lists them")),
              wish);
        })
        .thenApply(answer -> {
          Point point = answer.point();
          if (point == null) {
            throw folder.files().unusable("history " + answer.history() + " " + answer.lack());
          }
          return point;
        });
  }

  /**
   * The choice never depends on which history has the moment, since that may be another cluster's.
   * Each cluster numbers its own procedures, so an id implies no history but the cluster's own.
   */
  private String implied(Wish wish, @Nullable String own, List<Kept> listed) {
    List<Kept> all =
        listed.stream().filter(each -> !ArchiveFolder.isReaders(each.history().id())).toList();
    if (own != null
        && all.stream().noneMatch(each -> each.isClaimed() && !each.history().id().equals(own))) {
      return own;
    } else if (own == null && all.size() == 1 && wish.beforeProcedure() == 0) {
      return all.getFirst().history().id();
    }
    throw folder
        .files()
        .unusable(
            "name one of its histories with --history: %s (%s); tallow backups shows their times"
                .formatted(
                    all.stream().map(each -> each.history().id()).collect(Collectors.joining(", ")),
                    own == null
                        ? "this cluster does not archive there"
                        : "this cluster's is " + own));
  }

  private CompletableFuture<Answer> find(Kept kept, Wish wish) {
    if (wish.atMillis() != null) {
      return new TimeSearch(kept, wish.atMillis(), wish.leastRound()).find();
    } else if (wish.beforeProcedure() != 0) {
      return before(kept, wish.beforeProcedure());
    }
    return kept.history()
        .lastMarker(kept.chains().getLast())
        .thenCompose(last ->
            last.round() < wish.leastRound()
                ? completedFuture(
                    kept.lacks(
                        "lacks the marker of round %d, and reaches only to %s; wait until this copy of the folder is whole, or leave out @%1$d to do without the later writes"
                            .formatted(wish.leastRound(), time(last.millis()))))
                : kept.own(last));
  }

  private CompletableFuture<Answer> before(Kept kept, long procedure) {
    int count =
        (int) kept.chains().stream().takeWhile(each -> each.nextProcedure() <= procedure).count();
    return count == 0
        ? completedFuture(kept.lacks("begins only after the start of procedure " + procedure))
        : before(kept, procedure, count - 1);
  }

  /** Searches the chain in which the procedure began, and then the later ones. */
  private CompletableFuture<Answer> before(Kept kept, long procedure, int number) {
    Chain chain = kept.chains().get(number);
    Optional<Chain> next = kept.chains().stream().skip(number + 1L).findFirst();
    CompletableFuture<Long> end =
        next.filter(each -> !each.followsAGap())
            .map(each -> completedFuture(each.first() + 1))
            .orElseGet(() -> kept.history().lastMarker(chain).thenApply(last -> last.round() + 1));
    List<Answer> answers = new ArrayList<>();
    return end.thenCompose(until ->
            kept.history()
                .visit(
                    chain.first(),
                    until,
                    round ->
                        round.number() == chain.first()
                            ? completedFuture(true)
                            : loop()
                                .offload(() -> Moments.beforeCommit(round, procedure))
                                .thenApply(moment -> {
                                  moment.ifPresent(each ->
                                      answers.add(kept.of(chain.first(), round.number(), each)));
                                  return moment.isEmpty();
                                })))
        .thenApply(_ -> answers.stream().findFirst())
        .thenCompose(found -> {
          if (found.isPresent()) {
            return completedFuture(found.get());
          } else if (next.isEmpty()) {
            return completedFuture(kept.lacks("ends before any commit of procedure " + procedure));
          } else if (next.get().followsAGap()) {
            return completedFuture(
                kept.lacks(
                    "has a gap until %s, in which procedure %d may have committed; use --at"
                        .formatted(time(next.get().millis()), procedure)));
          }
          return before(kept, procedure, number + 1);
        });
  }

  private Loop loop() {
    return folder.files().loop();
  }
}
