package io.tallow.coordinator.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.procedures.Parallel;
import io.tallow.coordinator.replica.Committed;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the rounds of one history. They form <em>chains</em>: the first round of a chain
 * stores the whole catalog, and the others only what has changed. A round counts once its
 * <em>marker</em> is in its chain's folder, which is written only after the round has committed.
 */
record History(ArchiveFolder folder, String id) {
  private static final Pattern CHAIN =
      Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-([cg])");
  private static final Pattern DRAFT = Pattern.compile("\\d{1,18}-\\d{10}-\\p{XDigit}+");
  private static final Pattern MARKER = Pattern.compile("(\\d{1,18})-(\\d{1,18})");
  private static final int MOST_READ_AHEAD = 64;
  private static final int SMALL_ROUND_BYTES = 128 << 10;
  private static final CompletableFuture<Optional<String>> NO_DAMAGE =
      completedFuture(Optional.empty());
  private static final Pattern LOAN = Pattern.compile("(\\d{1,18})-\\p{XDigit}+");

  /**
   * What the name of a chain's folder says of its first round, so that a search reads few files.
   *
   * @param nextProcedure no procedure had this id yet
   */
  record Chain(long first, long millis, long nextProcedure, boolean followsAGap) {
    static Optional<Chain> parse(String name) {
      return Optional.of(CHAIN.matcher(name))
          .filter(Matcher::matches)
          .map(parts ->
              new Chain(
                  Long.parseLong(parts.group(1)),
                  Long.parseLong(parts.group(2)),
                  Long.parseLong(parts.group(3)),
                  parts.group(4).equals("g")));
    }

    static Chain of(ArchiveState.Head head) {
      return parse(head.chain()).orElseThrow();
    }

    String name() {
      return first + "-" + millis + "-" + nextProcedure + (followsAGap ? "-g" : "-c");
    }
  }

  record Marker(Chain chain, long round, long millis) {
    static Marker of(ArchiveState.Head head) {
      return new Marker(Chain.of(head), head.round(), head.millis());
    }

    static Marker firstOf(Chain chain) {
      return new Marker(chain, chain.first, chain.millis);
    }
  }

  /** The rounds from {@code first} up to {@code end} may need a file that was found lost. */
  record Damage(long first, long end) {}

  BackupFolder files() {
    return folder.files();
  }

  /** All that are there, the oldest first. */
  CompletableFuture<List<Chain>> allChains() {
    return files()
        .list(ArchiveFolder.chainsOf(id))
        .thenApply(names ->
            names.stream()
                .flatMap(name -> Chain.parse(name).stream())
                .sorted(Comparator.comparingLong(Chain::first))
                .toList());
  }

  /** Those from the published floor on. A crash may have left the last folder without a marker. */
  CompletableFuture<List<Chain>> chains() {
    return floor()
        .thenCombine(
            allChains(), (floor, all) -> all.stream().filter(each -> each.first >= floor).toList())
        .thenCompose(kept ->
            kept.isEmpty()
                ? completedFuture(kept)
                : markers(kept.getLast())
                    .thenApply(last -> last.isEmpty() ? kept.subList(0, kept.size() - 1) : kept));
  }

  CompletableFuture<List<Marker>> markers(Chain chain) {
    return files()
        .list(folderOf(chain))
        .thenApply(names ->
            names.stream()
                .map(MARKER::matcher)
                .filter(Matcher::matches)
                .map(parts ->
                    new Marker(
                        chain, Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))))
                .sorted(Comparator.comparingLong(Marker::round))
                .toList());
  }

  CompletableFuture<Marker> lastMarker(Chain chain) {
    return markers(chain)
        .thenApply(all -> {
          if (all.isEmpty()) {
            throw lacksMarker(chain.first);
          }
          return all.getLast();
        });
  }

  /** The moment of the last round before this one that has a marker, or else about the first. */
  CompletableFuture<Optional<Long>> lastMomentBefore(long round) {
    return allChains()
        .thenCompose(all -> {
          Optional<Chain> chain =
              all.reversed().stream().filter(each -> each.first < round).findFirst();
          return chain.isEmpty()
              ? completedFuture(all.stream().findFirst().map(Chain::millis))
              : markers(chain.get())
                  .thenApply(markers ->
                      markers.reversed().stream()
                          .filter(each -> each.round < round)
                          .findFirst()
                          .map(Marker::millis)
                          .or(() -> chain.map(Chain::millis)));
        });
  }

  String folderOf(Chain chain) {
    return ArchiveFolder.chainsOf(id) + "/" + chain.name();
  }

  /** Any archivist may repeat this, since it writes the same bytes. */
  CompletableFuture<Done> publish(ArchiveState.Head head) {
    return files().write(fileOf(Marker.of(head)), head.file().getBytes(UTF_8));
  }

  String fileOf(Marker marker) {
    return folderOf(marker.chain) + "/" + marker.round + "-" + marker.millis;
  }

  CompletableFuture<Round> read(Marker marker) {
    return fileNamedBy(marker).thenCompose(this::read);
  }

  private CompletableFuture<String> fileNamedBy(Marker marker) {
    return files().read(fileOf(marker)).thenApply(name -> new String(name, UTF_8));
  }

  CompletableFuture<Round> read(String file) {
    return files().read(file).thenCompose(this::decodeRound);
  }

  private CompletableFuture<Round> decodeRound(byte[] bytes) {
    return files()
        .loop()
        .offload(() -> Codec.decode(bytes, Round.class))
        .thenApply(round -> {
          if (round.format() > Round.FORMAT) {
            throw new TallowException(
                ErrorCode.NOT_SUPPORTED,
                "the archive has format %d; this version reads up to %d"
                    .formatted(round.format(), Round.FORMAT));
          }
          return round;
        });
  }

  /**
   * Visits the rounds from {@code first}, which begins a chain, up to {@code end}, until the
   * visitor gives false. A chain may be larger than a heap, so only small rounds are read ahead.
   */
  CompletableFuture<Done> visit(
      long first, long end, Function<Round, CompletableFuture<Boolean>> visitor) {
    return markersOf(first, end)
        .thenCompose(markers ->
            Parallel.inTurn(
                markers.stream().gather(Gatherers.windowFixed(MOST_READ_AHEAD)).toList(),
                new Visit(this, visitor)::next));
  }

  private static final class Visit {
    private final History history;
    private final Function<Round, CompletableFuture<Boolean>> visitor;
    private @Nullable Long lastMillis;
    private boolean goesOn = true;

    Visit(History history, Function<Round, CompletableFuture<Boolean>> visitor) {
      this.history = history;
      this.visitor = visitor;
    }

    CompletableFuture<?> next(List<Marker> markers) {
      List<CompletableFuture<Map.Entry<String, Optional<byte[]>>>> ahead =
          goesOn ? markers.stream().map(this::readIfSmall).toList() : List.of();
      return Parallel.inTurn(
          ahead, each -> goesOn ? each.thenCompose(this::see) : completedFuture(Done.DONE));
    }

    private CompletableFuture<Map.Entry<String, Optional<byte[]>>> readIfSmall(Marker marker) {
      return history
          .fileNamedBy(marker)
          .thenCompose(file ->
              history
                  .files()
                  .readIfShorterThan(file, SMALL_ROUND_BYTES)
                  .thenApply(bytes -> Map.entry(file, bytes)));
    }

    private CompletableFuture<?> see(Map.Entry<String, Optional<byte[]>> file) {
      return file.getValue()
          .map(history::decodeRound)
          .orElseGet(() -> history.read(file.getKey()))
          .thenCompose(round -> {
            if (lastMillis != null && lastMillis != round.previousMillis()) {
              throw history.writtenTwice(round.number());
            }
            lastMillis = round.millis();
            return visitor.apply(round);
          })
          .thenAccept(more -> goesOn = more);
    }
  }

  private CompletableFuture<List<Marker>> markersOf(long first, long end) {
    return allChains()
        .thenCompose(chains ->
            Parallel.map(
                files().loop(),
                chains.stream().filter(each -> first <= each.first && each.first < end).toList(),
                this::markers))
        .thenApply(listed -> {
          Map<Long, Marker> markers = new HashMap<>();
          listed.forEach(ofChain -> ofChain.forEach(each -> markers.put(each.round, each)));
          return LongStream.range(first, end)
              .mapToObj(number ->
                  Optional.ofNullable(markers.get(number)).orElseThrow(() -> lacksMarker(number)))
              .toList();
        });
  }

  /** A clone and its original (S17) may both store one round before either sees the other's. */
  private TallowException writtenTwice(long round) {
    return files()
        .unusable(
            "round %d of history %s does not follow the one before it; two clusters have written it"
                .formatted(round, id));
  }

  TallowException lacksMarker(long round) {
    return files()
        .unusable(
            "the marker of round %d is missing from %s"
                .formatted(round, ArchiveFolder.chainsOf(id)));
  }

  /** Adds what a round holds: all of it for the first of a chain, and otherwise what is new. */
  CompletableFuture<?> load(Round round, boolean isFirst, Holdings into) {
    return (isFirst ? wholeHoldings(round) : completedFuture(round.holdings()))
        .thenAccept(into::load);
  }

  /** The first of a round's own files that is missing or damaged. */
  CompletableFuture<Optional<String>> findDamage(Marker marker) {
    return damageIn(
        fileOf(marker),
        name ->
            damageIn(
                new String(name, UTF_8),
                bytes ->
                    decodeRound(bytes)
                        .thenApply(Round::base)
                        .thenCompose(base ->
                            base == null
                                ? NO_DAMAGE
                                : damageIn(
                                    base.catalog(),
                                    _ -> damageIn(base.holdings(), _ -> NO_DAMAGE)))));
  }

  private CompletableFuture<Optional<String>> damageIn(
      String file, Function<byte[], CompletableFuture<Optional<String>>> ifSound) {
    return files()
        .readIfSound(file)
        .thenCompose(bytes -> bytes.map(ifSound).orElse(completedFuture(Optional.of(file))));
  }

  CompletableFuture<Done> noteDamage(Damage damage) {
    return files()
        .write(ArchiveFolder.damageOf(id) + "/" + damage.end + "-" + damage.first, new byte[] {1});
  }

  CompletableFuture<List<Damage>> damage() {
    return files()
        .list(ArchiveFolder.damageOf(id))
        .thenApply(names ->
            names.stream()
                .map(MARKER::matcher)
                .filter(Matcher::matches)
                .map(parts ->
                    new Damage(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(1))))
                .toList());
  }

  CompletableFuture<Holdings.Image> wholeHoldings(Round first) {
    return decode(requireNonNull(first.base()).holdings(), Holdings.Image.class);
  }

  CompletableFuture<Long> floor() {
    return folder.floor(id);
  }

  /** The keep that its cluster had at its last round, or 0 if it has no round. */
  CompletableFuture<Long> keepMillis() {
    return chains()
        .thenCompose(chains ->
            chains.isEmpty()
                ? completedFuture(0L)
                : lastMarker(chains.getLast()).thenCompose(this::read).thenCompose(this::keepOf));
  }

  /** A round that does not follow a gap has the commit of the round before it. */
  private CompletableFuture<Long> keepOf(Round round) {
    CompletableFuture<ArchiveState> archive =
        round.followsAGap()
            ? files()
                .read(requireNonNull(round.base()).catalog())
                .thenCompose(bytes ->
                    files()
                        .loop()
                        .offload(() ->
                            requireNonNull(Committed.Snapshot.decode(bytes).cluster().archive())))
            : files().loop().offload(round::lastArchiveState);
    return archive.thenApply(ArchiveState::keepMillis);
  }

  /** Notes some of what an unfinished round has copied. */
  CompletableFuture<Done> writeDraft(long round, int number, ArchiveRequest.Copies copies) {
    String name =
        String.format(
            Locale.ROOT, "%d-%010d-%x", round, number, files().loop().random().nextLong());
    return files().write(ArchiveFolder.draftsOf(id) + "/" + name, Codec.encode(copies));
  }

  /** The oldest first. A damaged one only means that something is copied again. */
  CompletableFuture<List<ArchiveRequest.Copies>> drafts(long round) {
    String all = ArchiveFolder.draftsOf(id);
    return files()
        .list(all)
        .thenCompose(names ->
            Parallel.map(
                files().loop(),
                names.stream()
                    .filter(name -> name.startsWith(round + "-"))
                    .filter(DRAFT.asMatchPredicate())
                    .sorted()
                    .toList(),
                name -> files().readIfSound(all + "/" + name)))
        .thenApply(read ->
            read.stream()
                .flatMap(Optional::stream)
                .map(bytes -> Codec.decode(bytes, ArchiveRequest.Copies.class))
                .toList());
  }

  CompletableFuture<Done> writeLoan(long round, ArchiveRequest.Copies copies) {
    String name = round + "-" + Long.toHexString(files().loop().random().nextLong());
    return files().write(ArchiveFolder.loansOf(id) + "/" + name, Codec.encode(copies));
  }

  /** The listings of the rounds from this one on that name files of remote objects (S29). */
  CompletableFuture<List<Archived.Stored>> loansFrom(long round) {
    String all = ArchiveFolder.loansOf(id);
    return files()
        .list(all)
        .thenCompose(names ->
            Parallel.map(
                files().loop(),
                names.stream()
                    .map(LOAN::matcher)
                    .filter(name -> name.matches() && Long.parseLong(name.group(1)) >= round)
                    .toList(),
                name -> decode(all + "/" + name.group(), ArchiveRequest.Copies.class)))
        .thenApply(loans ->
            loans.stream()
                .flatMap(each -> Stream.concat(each.whole().stream(), each.partial().stream()))
                .toList());
  }

  /** Encodes off the loop, since a catalog may be large. Gives the new file's name. */
  CompletableFuture<String> write(long round, Supplier<byte[]> encoder) {
    String file = folder.newFile(id, round);
    return files()
        .loop()
        .offload(encoder::get)
        .thenCompose(bytes -> files().write(file, bytes))
        .thenApply(_ -> file);
  }

  private <T> CompletableFuture<T> decode(String file, Class<T> type) {
    return files()
        .read(file)
        .thenCompose(bytes -> files().loop().offload(() -> Codec.decode(bytes, type)));
  }
}
