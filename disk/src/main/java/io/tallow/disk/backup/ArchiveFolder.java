package io.tallow.disk.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveRequest.Destination;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * The files of an archive (S27). Each cluster writes only into its own history. No name is ever
 * used for other bytes, so a write or a deletion that arrives late does no harm.
 *
 * <pre>
 * claims/HISTORY
 * claims/attach-RANDOM
 * claims/hand-over-ID
 * claims/overruled-ID
 * claims/probe-ID
 * histories/HISTORY/files/HUNDRED/ROUND-RANDOM
 * histories/HISTORY/chains/CHAIN/MARKER
 * histories/HISTORY/floors/ROUND
 * histories/HISTORY/drafts/ROUND-NUMBER-RANDOM
 * histories/HISTORY/loans/ROUND-RANDOM
 * histories/HISTORY/damage/END_ROUND-FIRST_ROUND
 * </pre>
 */
public record ArchiveFolder(BackupFolder files) {
  private static final String CLAIMS = "claims";
  private static final String HISTORIES = "histories";
  private static final int ROUNDS_A_FOLDER = 100;
  private static final Pattern HISTORY = Pattern.compile("[0-9a-f]{12}");
  private static final String ATTACH = "attach-";
  private static final Pattern CLAIM = Pattern.compile("(" + ATTACH + ")?" + HISTORY);

  public ArchiveFolder(Loop loop, String path) {
    this(new BackupFolder(loop, path));
  }

  public static String newHistory(RandomGenerator random) {
    return HexFormat.of().toHexDigits(random.nextLong(), 12);
  }

  /** For a cluster that reads the archive in place (S29). No history has such a name. */
  public static String newClaimOfReader(RandomGenerator random) {
    return ATTACH + newHistory(random);
  }

  public static boolean isReaders(String claim) {
    return claim.startsWith(ATTACH);
  }

  public CompletableFuture<Boolean> isArchive() {
    return files.list("").thenApply(names -> names.contains(CLAIMS) || names.contains(HISTORIES));
  }

  /** As where a share is not mounted. A folder that refuses to say counts as present. */
  public CompletableFuture<Boolean> isAbsent() {
    return files
        .exists()
        .thenCompose(exists -> exists ? isArchive() : CompletableFuture.completedFuture(false))
        .handle((isArchive, failure) -> failure == null && !isArchive);
  }

  /** Makes the folder if it is missing, and fails if it holds anything but an archive. */
  public CompletableFuture<Done> reserve() {
    return files.reserveFor(Set.of(CLAIMS, HISTORIES));
  }

  public CompletableFuture<Done> claim(String history) {
    return files.write(CLAIMS + "/" + history, history.getBytes(UTF_8));
  }

  public CompletableFuture<Done> forget(String history) {
    return files.delete(List.of(CLAIMS + "/" + history));
  }

  public CompletableFuture<List<String>> claims() {
    return namesIn(CLAIMS, CLAIM);
  }

  /** Fails unless this node sees the folder that the archivist sees. */
  public CompletableFuture<Done> requireSameAs(Destination to) {
    String witness = to.witness();
    CompletableFuture<Boolean> isSame =
        witness == null
            ? claims().thenApply(claims -> claims.contains(to.history()))
            : files.readIfSound(witness).thenApply(Optional::isPresent);
    return isSame.thenApply(same -> {
      if (!same) {
        throw lacks(witness == null ? CLAIMS + "/" + to.history() : witness);
      }
      return Done.DONE;
    });
  }

  /** For a reader, before it writes: this node may see only a bare mount point. */
  public CompletableFuture<Done> requireAnyHistory() {
    return histories()
        .thenApply(all -> {
          if (all.isEmpty()) {
            throw files.unusable(
                "the leader sees no archive there; mount it on every coordinator and storage node");
          }
          return Done.DONE;
        });
  }

  /** A claim for a reader, which it writes only where the archive is. */
  public CompletableFuture<Done> claimToRead(String claim) {
    return requireAnyHistory().thenCompose(_ -> claim(claim));
  }

  public TallowException lacksClaim(String history) {
    return lacks(CLAIMS + "/" + history);
  }

  private TallowException lacks(String file) {
    return files.unusable(
        file
            + " is missing, so the folder is not the same on all nodes; mount it there. If it was emptied, run tallow archive start again");
  }

  /** The oldest round of a history that may be read, as far as that has been published. */
  public CompletableFuture<Long> floor(String history) {
    return files
        .list(floorsOf(history))
        .thenApply(names ->
            names.stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0));
  }

  /** Those that have any file. */
  public CompletableFuture<List<String>> histories() {
    return namesIn(HISTORIES, HISTORY);
  }

  private CompletableFuture<List<String>> namesIn(String folder, Pattern wanted) {
    return files
        .list(folder)
        .thenApply(names -> names.stream().filter(wanted.asMatchPredicate()).sorted().toList());
  }

  /** It is no claim, and lies where release 0.6.0 passes over it. */
  public static String outcomeOf(String handOver) {
    return CLAIMS + "/hand-over-" + handOver;
  }

  /** It lies beside the outcome of a takeover that a forced cancellation has set aside. */
  public static String overrulingOf(String handOver) {
    return CLAIMS + "/overruled-" + handOver;
  }

  /** It lies beside the outcome, and only shows that a site could write there. */
  public static String probeOf(String handOver) {
    return CLAIMS + "/probe-" + handOver;
  }

  public static String filesOf(String history) {
    return HISTORIES + "/" + history + "/files";
  }

  public static String chainsOf(String history) {
    return HISTORIES + "/" + history + "/chains";
  }

  public static String draftsOf(String history) {
    return HISTORIES + "/" + history + "/drafts";
  }

  public static String loansOf(String history) {
    return HISTORIES + "/" + history + "/loans";
  }

  public static String damageOf(String history) {
    return HISTORIES + "/" + history + "/damage";
  }

  /** The first round of a history that may need a file. */
  public static long firstRoundWith(String history, String file) {
    return file.startsWith(filesOf(history) + "/")
        ? Long.parseLong(file.substring(file.lastIndexOf('/') + 1, file.lastIndexOf('-')))
        : 0;
  }

  public static String floorsOf(String history) {
    return HISTORIES + "/" + history + "/floors";
  }

  /** The first round whose files lie in a subfolder of {@link #filesOf}. */
  public static long firstRoundIn(long subfolder) {
    return subfolder * ROUNDS_A_FOLDER;
  }

  public String newFile(String history, long round) {
    return "%s/%s/%s-%x"
        .formatted(
            filesOf(history), round / ROUNDS_A_FOLDER, round, files.loop().random().nextLong());
  }

  public CompletableFuture<byte[]> read(Place place) {
    return read(place, new Parcel());
  }

  public CompletableFuture<byte[]> read(Place place, Parcel through) {
    return files
        .read(place.file(), place.offset(), place.length(), through)
        .thenApply(bytes -> verified(place, bytes));
  }

  /** Reads some of a place's bytes, which the caller verifies. */
  public CompletableFuture<byte[]> read(Place place, int offset, int length, Parcel through) {
    return files
        .read(place.file(), place.offset() + offset, length, through)
        .thenApply(bytes -> {
          if (bytes.length != length) {
            throw files.unusable(place.file() + " is damaged");
          }
          return bytes;
        });
  }

  public byte[] verified(Place place, byte[] bytes) {
    if (bytes.length != place.length()
        || BackupFolder.checksum(bytes, bytes.length) != place.checksum()) {
      throw files.unusable(place.file() + " is damaged");
    }
    return bytes;
  }
}
