package io.tallow.coordinator.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.Archived.Point;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Reports;
import io.tallow.wire.runtime.Loop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what an archive can restore, and the checkpoint that an operator means. */
public record PointSearch(ArchiveFolder folder) {
  /** The checkpoint, or else why one history does not have it. */
  private record Answer(History history, @Nullable Point point, String lack) {}

  private record Kept(History history, boolean isClaimed, List<Chain> chains) {
    Answer at(long base, Round round, Moments.Moment moment) {
      return new Answer(
          history,
          new Point(
              history.id(), base, round.number(), moment.stamp(), moment.millis(), moment.cut()),
          "");
    }

    Answer of(long base, Round round, Moments.Found found) {
      return switch (found) {
        case Moments.Moment moment -> at(base, round, moment);
        case Moments.Missing(long before, long after) ->
            lacks(
                "has no moment between %s and %s, when the leader had changed or a storage node did not answer it; choose one of those with --at"
                    .formatted(time(before), time(after)));
      };
    }

    Answer lacks(String why) {
      return new Answer(history, null, why);
    }
  }

  public CompletableFuture<List<Reports.History>> list() {
    return histories()
        .thenCompose(all ->
            Parallel.map(
                loop(),
                all,
                each ->
                    stretches(each)
                        .thenApply(found ->
                            new Reports.History(each.history.id(), each.isClaimed, found))));
  }

  private CompletableFuture<List<Reports.Stretch>> stretches(Kept kept) {
    List<List<Chain>> unbroken = new ArrayList<>();
    for (Chain chain : kept.chains) {
      if (unbroken.isEmpty() || chain.followsAGap()) {
        unbroken.add(new ArrayList<>());
      }
      unbroken.getLast().add(chain);
    }
    return Parallel.map(
        loop(),
        unbroken,
        chains ->
            kept.history
                .lastMarker(chains.getLast())
                .thenApply(last -> new Reports.Stretch(chains.getFirst().millis(), last.millis())));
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
        .thenApply(
            all -> all.stream().filter(each -> each.isClaimed || !each.chains.isEmpty()).toList());
  }

  /** {@code own} is the cluster's history, if its archive is in this folder. */
  CompletableFuture<Point> find(Wish wish, @Nullable String own) {
    return histories()
        .thenCompose(all -> {
          if (all.stream().allMatch(each -> each.chains.isEmpty())) {
            throw folder.files().unusable("it holds no complete round of an archive");
          }
          String id = wish.history() != null ? wish.history() : implied(wish, own, all);
          return find(
              all.stream()
                  .filter(each -> each.history.id().equals(id) && !each.chains.isEmpty())
                  .findAny()
                  .orElseThrow(() ->
                      folder
                          .files()
                          .unusable(
                              "it has no rounds of history " + id + "; tallow backups lists them")),
              wish);
        })
        .thenApply(answer -> {
          if (answer.point == null) {
            throw folder.files().unusable("history " + answer.history.id() + " " + answer.lack);
          }
          return answer.point;
        });
  }

  /**
   * The choice never depends on which history has the moment, since that may be another cluster's.
   * Each cluster numbers its own procedures, so an id implies no history but the cluster's own.
   */
  private String implied(Wish wish, @Nullable String own, List<Kept> listed) {
    List<Kept> all =
        listed.stream().filter(each -> !ArchiveFolder.isReaders(each.history.id())).toList();
    if (own != null
        && all.stream().noneMatch(each -> each.isClaimed && !each.history.id().equals(own))) {
      return own;
    } else if (own == null && all.size() == 1 && wish.beforeProcedure() == 0) {
      return all.getFirst().history.id();
    }
    throw folder
        .files()
        .unusable(
            "name one of its histories with --history: %s (%s); tallow backups shows their times"
                .formatted(
                    all.stream().map(each -> each.history.id()).collect(Collectors.joining(", ")),
                    own == null
                        ? "this cluster does not archive there"
                        : "this cluster's is " + own));
  }

  private CompletableFuture<Answer> find(Kept kept, Wish wish) {
    if (wish.atMillis() != null) {
      return at(kept, wish.atMillis());
    } else if (wish.beforeProcedure() != 0) {
      return before(kept, wish.beforeProcedure());
    }
    return kept.history
        .lastMarker(kept.chains.getLast())
        .thenCompose(last ->
            last.round() < wish.leastRound()
                ? completedFuture(
                    kept.lacks(
                        "lacks the marker of round %d, and reaches only to %s; wait until this copy of the folder is whole, or leave out @%1$d to do without the later writes"
                            .formatted(wish.leastRound(), time(last.millis()))))
                : own(kept, last));
  }

  private static CompletableFuture<Answer> own(Kept kept, Marker marker) {
    return kept.history
        .read(marker)
        .thenApply(round -> kept.at(marker.chain().first(), round, Moments.own(round)));
  }

  /** The first checkpoint from that time on, so that it has every write acknowledged by then. */
  private static CompletableFuture<Answer> at(Kept kept, long millis) {
    int count = (int) kept.chains.stream().takeWhile(each -> each.millis() <= millis).count();
    if (count == 0) {
      return completedFuture(kept.lacks("begins only at " + time(kept.chains.getFirst().millis())));
    }
    Chain chain = kept.chains.get(count - 1);
    Optional<Chain> next = kept.chains.stream().skip(count).findFirst();
    return markersWithNext(kept.history, chain, next)
        .thenCompose(markers -> {
          Optional<Marker> found =
              markers.stream().filter(each -> each.millis() >= millis).findFirst();
          if (found.isEmpty()) {
            String last = time(markers.isEmpty() ? chain.millis() : markers.getLast().millis());
            return completedFuture(
                kept.lacks(
                    next.map(later -> "has a gap from " + last + " to " + time(later.millis()))
                        .orElse("reaches only to " + last)));
          }
          return found.get().round() == chain.first()
              ? own(kept, found.get())
              : kept.history
                  .read(found.get())
                  .thenApply(
                      round -> kept.of(chain.first(), round, Moments.firstFrom(round, millis)));
        });
  }

  /** The first round of the next chain also ends this one, unless a gap lies between. */
  private static CompletableFuture<List<Marker>> markersWithNext(
      History history, Chain chain, Optional<Chain> next) {
    Stream<Marker> last =
        next.stream()
            .filter(each -> !each.followsAGap())
            .map(each -> new Marker(each, each.first(), each.millis()));
    return history.markers(chain).thenApply(own -> Stream.concat(own.stream(), last).toList());
  }

  private CompletableFuture<Answer> before(Kept kept, long procedure) {
    int count =
        (int) kept.chains.stream().takeWhile(each -> each.nextProcedure() <= procedure).count();
    return count == 0
        ? completedFuture(kept.lacks("begins only after the start of procedure " + procedure))
        : before(kept, procedure, count - 1);
  }

  /** Searches the chain in which the procedure began, and then the later ones. */
  private CompletableFuture<Answer> before(Kept kept, long procedure, int number) {
    Chain chain = kept.chains.get(number);
    Optional<Chain> next = kept.chains.stream().skip(number + 1L).findFirst();
    CompletableFuture<Long> end =
        next.isPresent()
            ? completedFuture(next.get().first() + 1)
            : kept.history.lastMarker(chain).thenApply(last -> last.round() + 1);
    return end.thenCompose(until -> kept.history.rounds(chain.first(), until))
        .thenCompose(rounds ->
            loop()
                .offload(() ->
                    rounds.stream()
                        .skip(1)
                        .flatMap(round ->
                            Moments.beforeCommit(round, procedure).stream()
                                .map(moment -> kept.of(chain.first(), round, moment)))
                        .findFirst()))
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

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }

  private Loop loop() {
    return folder.files().loop();
  }
}
