package io.tallow.coordinator.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.procedures.Parallel;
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
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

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

  record Marker(Chain chain, long round, long millis) {}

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

  String folderOf(Chain chain) {
    return ArchiveFolder.chainsOf(id) + "/" + chain.name();
  }

  /** Any archivist may repeat this, since it writes the same bytes. */
  CompletableFuture<Done> publish(ArchiveState.Head head) {
    return files()
        .write(
            fileOf(new Marker(Chain.of(head), head.round(), head.millis())),
            head.file().getBytes(UTF_8));
  }

  private String fileOf(Marker marker) {
    return folderOf(marker.chain) + "/" + marker.round + "-" + marker.millis;
  }

  CompletableFuture<Round> read(Marker marker) {
    return files().read(fileOf(marker)).thenCompose(name -> read(new String(name, UTF_8)));
  }

  CompletableFuture<Round> read(String file) {
    return decode(file, Round.class)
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

  /** Those with numbers from {@code first}, which begins a chain, up to {@code end}. */
  CompletableFuture<List<Round>> rounds(long first, long end) {
    return allChains()
        .thenCompose(chains ->
            Parallel.map(
                files().loop(),
                chains.stream().filter(each -> first <= each.first && each.first < end).toList(),
                this::markers))
        .thenCompose(listed -> {
          Map<Long, Marker> markers = new HashMap<>();
          listed.forEach(ofChain -> ofChain.forEach(each -> markers.put(each.round, each)));
          return Parallel.map(
              files().loop(),
              LongStream.range(first, end).boxed().toList(),
              number -> {
                Marker marker = markers.get(number);
                if (marker == null) {
                  throw lacksMarker(number);
                }
                return read(marker);
              });
        })
        .thenApply(this::requireLinked);
  }

  /** A clone that cannot be told from its original (S17) would write the same history. */
  private List<Round> requireLinked(List<Round> rounds) {
    for (int i = 1; i < rounds.size(); i++) {
      if (rounds.get(i).previousMillis() != rounds.get(i - 1).millis()) {
        throw files()
            .unusable(
                "round %d of history %s does not follow the one before it; two clusters have written it"
                    .formatted(rounds.get(i).number(), id));
      }
    }
    return rounds;
  }

  private TallowException lacksMarker(long round) {
    return files()
        .unusable(
            "the marker of round %d is missing from %s"
                .formatted(round, ArchiveFolder.chainsOf(id)));
  }

  /** What the first of these rounds stored as a whole, and what the others added. */
  CompletableFuture<Holdings> holdings(List<Round> rounds) {
    return wholeHoldings(rounds.getFirst())
        .thenApply(whole -> {
          var holdings = new Holdings();
          holdings.load(whole);
          rounds.stream().skip(1).forEach(round -> holdings.load(round.holdings()));
          return holdings;
        });
  }

  CompletableFuture<Holdings.Image> wholeHoldings(Round first) {
    return decode(requireNonNull(first.base()).holdings(), Holdings.Image.class);
  }

  CompletableFuture<Long> floor() {
    return folder.floor(id);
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
