package io.tallow.coordinator.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ArchiveState.Floor;
import io.tallow.wire.Archived;
import io.tallow.wire.Codec;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rounds that have passed the archive's {@code keep}, in our history and in forgotten
 * ones (S28). The order of its steps is what makes it safe:
 *
 * <ol>
 *   <li>It commits higher floors, which the leader refuses under a running restore.
 *   <li>It waits for a round that began after that.
 *   <li>It publishes the floors.
 *   <li>It lists the claims, and stops unless ours is the only one.
 *   <li>It marks every file that each floor's round names. Later rounds name only those, their own,
 *       and those that they borrow from an attach. It marks the last too, by their loans.
 *   <li>It deletes the unmarked files of the rounds below the floors.
 * </ol>
 */
final class Pruning {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(10);

  /** Marking reads a listing of every region, so it waits until this share of the rounds can go. */
  private static final int SHARE_OF_KEEP = 16;

  /** Rounds share the folder's threads, and must not queue behind thousands of deletions. */
  private static final int DELETIONS_A_CALL = 4;

  /** Above all rounds of a history, so that nothing of it is kept. */
  private static final long ABOVE_ALL = 999_999_999_999_999_999L;

  private static final Pattern NUMBERED = Pattern.compile("(\\d{1,18})(-.*)?");

  /**
   * @param oldest the first round that is still there. Chains are deleted last, so it also shows a
   *     sweep that was cut short.
   */
  private record Survey(Timeline timeline, long floor, long oldest) {}

  private final Archivist archivist;
  private final History own;
  private final Runnable requireAppointment;
  private final Loop loop;
  private boolean isRunning;
  private String lastChain = "";
  private int roundsToAwait;
  private CompletableFuture<Done> freshRound = new CompletableFuture<>();
  private @Nullable String error;

  Pruning(Archivist archivist, History own, Runnable requireAppointment) {
    this.archivist = archivist;
    this.own = own;
    this.requireAppointment = requireAppointment;
    loop = archivist.loop();
  }

  @Nullable String error() {
    return error;
  }

  /** A floor is the first round of a chain, so only a new chain can give it work. */
  void afterRound(ArchiveState.Head head, boolean isAlone) {
    if (--roundsToAwait == 0) {
      freshRound.complete(Done.DONE);
    }
    if (!isRunning && isAlone && !head.chain().equals(lastChain)) {
      isRunning = true;
      lastChain = head.chain();
      prune()
          .whenComplete((_, failure) -> {
            isRunning = false;
            error =
                failure == null
                    ? null
                    : "old rounds cannot be deleted: " + TallowException.of(failure).getMessage();
          });
    }
  }

  /** A history claims before it writes, so those that lack a claim now have been forgotten. */
  private CompletableFuture<?> prune() {
    Map<String, Long> floors = new TreeMap<>();
    return own.folder()
        .histories()
        .thenCompose(ids ->
            ifAlone(() ->
                Parallel.map(loop, ids, id -> survey(history(id)))
                    .thenCompose(all -> raiseFloors(all, floors))
                    .thenCompose(due ->
                        due.contains(true)
                            ? publishAndSweep(floors)
                            : completedFuture(Done.DONE))));
  }

  private CompletableFuture<Done> publishAndSweep(Map<String, Long> floors) {
    // The round that is under way may have begun before the floors committed.
    roundsToAwait = 2;
    freshRound = new CompletableFuture<>();
    Set<String> marked = new HashSet<>();
    Supplier<CompletableFuture<Done>> markAndSweep =
        () ->
            forEach(floors, (history, floor) -> mark(history, floor, marked))
                .thenCompose(
                    _ -> forEach(floors, (history, floor) -> sweep(history, floor, marked)));
    // A cluster whose history was forgotten while it runs has claimed it again by then.
    return freshRound.thenCompose(
        _ -> ifAlone(() -> forEach(floors, this::publish).thenCompose(_ -> ifAlone(markAndSweep))));
  }

  private CompletableFuture<Done> ifAlone(Supplier<CompletableFuture<Done>> work) {
    return own.folder()
        .claims()
        .thenCompose(
            claims -> claims.equals(List.of(own.id())) ? work.get() : completedFuture(Done.DONE));
  }

  private CompletableFuture<Survey> survey(History history) {
    return history
        .floor()
        .thenCombine(history.allChains(), Map::entry)
        .thenCompose(found -> {
          List<Chain> chains = found.getValue();
          long floor = Math.max(found.getKey(), archivist.archive().floorOf(history.id()).round());
          List<Chain> kept = chains.stream().filter(each -> each.first() >= floor).toList();
          CompletableFuture<List<Marker>> last =
              kept.isEmpty() ? completedFuture(List.of()) : history.markers(kept.getLast());
          return last.thenApply(markers ->
              new Survey(
                  Timeline.of(history, kept, markers.reversed().stream().findFirst()),
                  floor,
                  chains.isEmpty() ? floor : chains.getFirst().first()));
        });
  }

  /** Notes each history's floor, and gives for each whether anything lies below it. */
  private CompletableFuture<List<Boolean>> raiseFloors(List<Survey> all, Map<String, Long> floors) {
    List<Timeline> timelines = all.stream().map(Survey::timeline).toList();
    Timeline ours =
        timelines.stream()
            .filter(each -> each.history().id().equals(own.id()) && !each.marks().isEmpty())
            .findAny()
            .orElseThrow(() -> own.folder().lacksClaim(own.id()));
    Map<String, Long> ages =
        Timeline.sinceTheirEnds(timelines, ours, archivist.archive().keepMillis());
    return Parallel.map(
        loop,
        all,
        each -> {
          String id = each.timeline.history().id();
          return raise(
                  each.floor, wantedFloor(each.timeline, ages.getOrDefault(id, Long.MAX_VALUE)))
              .thenApply(floor -> {
                floors.put(id, floor);
                return each.oldest < floor;
              });
        });
  }

  private CompletableFuture<Long> raise(long present, Optional<Floor> wanted) {
    return wanted.isEmpty() || wanted.get().round() <= present
        ? completedFuture(present)
        : archivist
            .leader()
            .call(new CoordinatorRequest.RaiseFloor(own.id(), wanted.get()), CALL_LIMIT)
            .thenApply(permit -> permit.granted() ? wanted.get().round() : present);
  }

  private Optional<Floor> wantedFloor(Timeline timeline, long sinceItsEnd) {
    String id = timeline.history().id();
    long keep = archivist.archive().keepMillis();
    if (sinceItsEnd >= keep) {
      return Optional.of(new Floor(id, ABOVE_ALL, 0));
    }
    return timeline
        .lastChainOlderThan(keep + keep / SHARE_OF_KEEP - sinceItsEnd)
        .flatMap(_ -> timeline.lastChainOlderThan(keep - sinceItsEnd))
        .map(chain -> new Floor(id, chain.first(), chain.millis()));
  }

  private CompletableFuture<?> publish(History history, long floor) {
    requireAppointment.run();
    return history
        .files()
        .write(ArchiveFolder.floorsOf(history.id()) + "/" + floor, new byte[] {1});
  }

  private CompletableFuture<?> mark(History history, long floor, Set<String> marked) {
    if (floor == ABOVE_ALL) {
      return completedFuture(Done.DONE);
    }
    long first = Math.max(1, floor);
    return history
        .allChains()
        .thenCompose(chains ->
            history.read(
                chains.stream()
                    .filter(each -> each.first() == first)
                    .findAny()
                    .map(Marker::firstOf)
                    .orElseThrow(() -> history.lacksMarker(first))))
        .thenCompose(history::wholeHoldings)
        .thenCombine(
            history.loansFrom(first),
            (whole, loans) -> {
              whole.pieces().forEach(piece -> marked.add(piece.directory().file()));
              return Stream.concat(whole.manifests().stream(), loans.stream());
            })
        .thenCompose(listings -> {
          return Parallel.each(
              loop,
              listings.iterator(),
              stored -> {
                marked.add(stored.listing().file());
                return history
                    .folder()
                    .read(stored.listing())
                    .thenAccept(bytes ->
                        Codec.decode(bytes, Archived.Listing.class)
                            .items()
                            .forEach(item -> marked.add(item.place().file())));
              });
        });
  }

  private CompletableFuture<?> sweep(History history, long floor, Set<String> marked) {
    BackupFolder files = history.files();
    String all = ArchiveFolder.filesOf(history.id());
    return files
        .list(all)
        .thenCompose(subfolders ->
            Parallel.inTurn(
                subfolders.stream()
                    .filter(name ->
                        name.matches("\\d{1,16}")
                            && ArchiveFolder.firstRoundIn(Long.parseLong(name)) < floor)
                    .toList(),
                name ->
                    deleteBelow(
                        files,
                        all + "/" + name,
                        floor,
                        marked,
                        ArchiveFolder.firstRoundIn(Long.parseLong(name) + 1) <= floor)))
        .thenCompose(
            _ -> deleteBelow(files, ArchiveFolder.floorsOf(history.id()), floor, Set.of(), false))
        .thenCompose(
            _ -> deleteBelow(files, ArchiveFolder.draftsOf(history.id()), floor, Set.of(), false))
        .thenCompose(
            _ -> deleteBelow(files, ArchiveFolder.loansOf(history.id()), floor, Set.of(), false))
        .thenCompose(
            _ -> deleteBelow(files, ArchiveFolder.damageOf(history.id()), floor, Set.of(), false))
        .thenCompose(_ -> history.allChains())
        .thenCompose(chains ->
            Parallel.inTurn(
                chains.stream().filter(chain -> chain.first() < floor).toList(),
                chain -> files.deleteFolder(history.folderOf(chain))));
  }

  /** {@code isClosed} if no round that is kept has files in the folder. It then goes once empty. */
  private CompletableFuture<Done> deleteBelow(
      BackupFolder files, String folder, long floor, Set<String> marked, boolean isClosed) {
    requireAppointment.run();
    return files
        .list(folder)
        .thenCompose(names -> {
          List<String> doomed =
              names.stream()
                  .filter(name -> {
                    Matcher parts = NUMBERED.matcher(name);
                    return parts.matches() && Long.parseLong(parts.group(1)) < floor;
                  })
                  .map(name -> folder + "/" + name)
                  .filter(file -> !marked.contains(file))
                  .toList();
          return Parallel.each(
                  loop,
                  doomed.stream().gather(Gatherers.windowFixed(DELETIONS_A_CALL)).iterator(),
                  files::delete)
              .thenCompose(done ->
                  isClosed && doomed.size() == names.size()
                      ? files.deleteFolder(folder)
                      : completedFuture(done));
        });
  }

  private CompletableFuture<Done> forEach(
      Map<String, Long> floors, BiFunction<History, Long, CompletableFuture<?>> work) {
    return Parallel.inTurn(
        floors.entrySet(), each -> work.apply(history(each.getKey()), each.getValue()));
  }

  private History history(String id) {
    return new History(own.folder(), id);
  }
}
