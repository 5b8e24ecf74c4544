package io.tallow.coordinator.procedures;

import static io.tallow.coordinator.procedures.Parallel.inTurn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.state.Region;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.version.Feature;
import io.tallow.model.version.Since;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.Token;
import io.tallow.wire.runtime.Environment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that describe a folder's backups. They are numbered from 1, and share the objects that
 * they have in common. Each one's header is written last, and makes it complete.
 */
record BackupIndex(BackupFolder folder) {
  /** Its objects may have pages that 0.5.1 misreads. That release refuses the format. */
  private static final int FORMAT = 3;

  private static final int FORMAT_WITH_LARGE_PAGES = 2;
  private static final String FIRST_HEADER = "header";
  private static final String LATER_HEADERS = "headers";
  private static final String RETIRED_NUMBERS = "retired";
  private static final String TABLES = "tables";
  private static final String NAMES_AT_START = "names";
  private static final String OBJECTS_AT_START = "objects";
  private static final String HEADERS_SENT = "sent";
  private static final CompletableFuture<Done> DONE = CompletableFuture.completedFuture(Done.DONE);

  /**
   * What a backup holds. Format 1 has only the first four components.
   *
   * @param database null for a backup of the whole cluster
   * @param edition names the table files of one attempt, so that a deposed leader that goes on
   *     writing its own cannot mix them with its successor's. From 0.4.0 on it begins with the
   *     backup's id.
   * @param startedAtMillis the moment of its checkpoint, or else the start of its passes
   * @param members the databases of a whole cluster, in the order of their tables
   * @param keys null unless it is of an archive
   * @param handOver null unless a hand-over had stopped the writes at that moment
   */
  record Header(
      int format,
      @Nullable Database database,
      String edition,
      int tables,
      @Nullable String clusterId,
      long startedAtMillis,
      @Nullable List<Member> members,
      @Nullable List<Token> tokens,
      @Since(value = 6, hint = true) @Nullable List<Alert> alerts,
      @Since(value = 7, hint = true) @Nullable RestoredKeys keys,
      @Since(value = 7, hint = true) ArchiveState.@Nullable HandOver handOver,
      @Since(value = 7, hint = true) boolean recordsCancellations) {
    List<Member> databases() {
      return database != null
          ? List.of(new Member(database, tables))
          : requireNonNullElse(members, List.of());
    }

    boolean isOf(Backup.Job job) {
      return BackupIndex.isOf(job.id(), edition);
    }

    /** A restore takes objects as they are, and the cluster must still be able to go back. */
    void requireReadableAt(int clusterVersion) {
      if (format > formatAt(clusterVersion)) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "the backup needs cluster version 6; run `tallow cluster version --turn-on` first");
      }
    }

    List<String> names() {
      return databases().stream().map(member -> member.database().name()).toList();
    }
  }

  record Member(Database database, int tables) {}

  /**
   * One region's copy, with the id that it is filed under.
   *
   * @param largestObject in bytes, or 0 if unknown. A restore then fits many small ones in memory.
   * @param archived takes the place of the contents, for a region of an archive
   */
  record Part(
      long regionId,
      KeyRange range,
      RegionRequest.Exported contents,
      @Since(value = 6, hint = true) int largestObject,
      @Since(6) Archived.@Nullable Region archived) {
    static Part of(Region region, RegionRequest.Export request, RegionRequest.Exported contents) {
      return new Part(request.filedUnder(), region.range(), contents, 0, null);
    }

    boolean overlaps(List<Part> others) {
      return others.stream().anyMatch(other -> other.range.overlaps(range));
    }
  }

  record Parts(List<Part> parts) {}

  /** A file of {@link Parts}. Its name says enough to tell whether the table has changed since. */
  record Copied(long tableId, int catchUps, BackupContents.Stamp stamp, long oldestRegion) {
    private static final Pattern NAME = Pattern.compile("\\d+(_-?\\d+){4}");

    static Copied parse(String name) {
      long[] parts = Stream.of(name.split("_", -1)).mapToLong(Long::parseLong).toArray();
      return new Copied(
          parts[0], (int) parts[1], new BackupContents.Stamp((int) parts[2], parts[3]), parts[4]);
    }

    String file(Backup.Job job) {
      return LongStream.of(tableId, catchUps, stamp.name(), stamp.changes(), oldestRegion)
          .mapToObj(Long::toString)
          .collect(Collectors.joining("_", notesOf(job) + "/", ""));
    }
  }

  /** What a running backup has noted in the folder. One that 0.2.0 began has noted no names. */
  record Progress(Set<String> namesAtStart, List<Copied> copies) {}

  /** {@code member} is the place of its database in the header. */
  record TableCopy(TableSchema schema, List<Part> parts, int member) {
    StorageRequest<RegionRequest.Oldest> findingOldest(String folder) {
      return archived().isEmpty()
          ? new RegionRequest.FindOldest(folder, sources())
          : new ArchiveRequest.FindOldestArchived(folder, archived());
    }

    StorageRequest<RegionRequest.Searched> searching(String folder, ScanPlan plan) {
      return archived().isEmpty()
          ? new RegionRequest.SearchBackup(folder, sources(), plan)
          : new ArchiveRequest.SearchArchived(folder, archived(), plan);
    }

    private List<Archived.Region> archived() {
      return parts.stream().flatMap(part -> Stream.ofNullable(part.archived())).toList();
    }

    /** The regions that hold rows. */
    List<RegionRequest.Source> sources() {
      List<RegionRequest.Source> sources = new ArrayList<>();
      for (Part part : parts) {
        ObjectName manifest = part.contents().manifest();
        if (manifest != null) {
          sources.add(new RegionRequest.Source(part.regionId(), manifest));
        }
      }
      return sources;
    }
  }

  BackupIndex(Environment environment, String path) {
    this(new BackupFolder(environment.loop(), path));
  }

  /** Claims the folder, or joins the backups in it. */
  CompletableFuture<Done> begin(Backup.Job job, String clusterId, Set<String> names) {
    CompletableFuture<Done> entered =
        job.earlier() > 0
            ? join(job)
            : folder
                .create()
                .thenCompose(_ -> numbers())
                .thenCompose(numbers -> {
                  if (!numbers.isEmpty()) {
                    throw folder.unusable(
                        "it is not empty; --incremental adds to the backups in it");
                  }
                  return folder.claimOrJoin(job.id(), job.firstId(), clusterId);
                });
    byte[] noted = Codec.encode(names.stream().sorted().toArray(String[]::new));
    return entered
        .thenCompose(_ -> folder.write(notesOf(job) + "/" + NAMES_AT_START, noted))
        .thenCompose(_ -> job.keep() == 0 ? DONE : noteObjects(job));
  }

  /**
   * Does not wait for {@link #complete} to fail. A copy of the cluster would by then have left
   * objects under names that its original gives to others later.
   */
  private CompletableFuture<Done> join(Backup.Job job) {
    return numbers()
        .thenCompose(numbers -> {
          if (numbers.stream().anyMatch(number -> number > job.earlier())) {
            throw overtaken();
          }
          return folder.join(job.id());
        });
  }

  private TallowException overtaken() {
    return folder.unusable("another backup was added to it while this one ran; run this one again");
  }

  /** The first note stands, so that it is older than every copy that the job makes. */
  private CompletableFuture<Done> noteObjects(Backup.Job job) {
    return folder
        .objectFiles()
        .thenCompose(files ->
            folder.writeIfAbsent(
                notesOf(job) + "/" + OBJECTS_AT_START, Codec.encode(files.toArray(String[]::new))));
  }

  CompletableFuture<List<String>> objectsAtStart(Backup.Job job) {
    return readIfSound(notesOf(job) + "/" + OBJECTS_AT_START, String[].class)
        .thenApply(files -> files.map(List::of).orElse(List.of()));
  }

  CompletableFuture<Done> writeParts(Backup.Copy copy, long oldestRegion) {
    Backup.Job job = copy.job();
    var stamp = requireNonNullElse(copy.stamp(), new BackupContents.Stamp(0, 0));
    var copied = new Copied(copy.tableId(), job.catchUps(), stamp, oldestRegion);
    return folder.write(copied.file(job), Codec.encode(new Parts(copy.parts())));
  }

  CompletableFuture<Progress> progress(Backup.Job job) {
    return folder
        .checkClaim(job.id())
        .thenCompose(_ -> folder.list(notesOf(job)))
        .thenCompose(files -> {
          List<Copied> copies =
              files.stream().filter(Copied.NAME.asMatchPredicate()).map(Copied::parse).toList();
          return files.contains(NAMES_AT_START)
              ? read(notesOf(job) + "/" + NAMES_AT_START, String[].class)
                  .thenApply(names -> new Progress(Set.of(names), copies))
              : CompletableFuture.completedFuture(new Progress(Set.of(), copies));
        });
  }

  CompletableFuture<List<Part>> readParts(Backup.Job job, Copied copied) {
    return read(copied.file(job), Parts.class).thenApply(Parts::parts);
  }

  /** Numbers the tables, and joins each one's schema to its parts. Gives the header to write. */
  CompletableFuture<Header> writeTables(
      Backup.Job job,
      String clusterId,
      int clusterVersion,
      long momentMillis,
      SequencedMap<Database, List<TableSchema>> databases,
      LongFunction<CompletableFuture<List<Part>>> parts,
      List<Token> tokens,
      Collection<Alert> alerts) {
    String edition = job.id() + "-" + Long.toHexString(folder.loop().random().nextLong());
    List<Member> members = new ArrayList<>();
    List<Supplier<CompletableFuture<?>>> writes = new ArrayList<>();
    for (var database : databases.entrySet()) {
      int member = members.size();
      members.add(new Member(database.getKey(), database.getValue().size()));
      for (TableSchema schema : database.getValue()) {
        String file = tableFile(edition, writes.size());
        writes.add(() ->
            (schema.isView()
                    ? CompletableFuture.completedFuture(List.<Part>of())
                    : parts.apply(schema.id()))
                .thenCompose(copied ->
                    folder.write(file, Codec.encode(new TableCopy(schema, copied, member)))));
      }
    }
    int tables = writes.size();
    Set<Long> ids = databases.keySet().stream().map(Database::id).collect(Collectors.toSet());
    List<Alert> own = alerts.stream().filter(alert -> ids.contains(alert.databaseId())).toList();
    List<Alert> stored = own.isEmpty() ? null : own;
    int format = formatAt(clusterVersion);
    Header header =
        job.isWholeCluster()
            ? new Header(
                format,
                null,
                edition,
                tables,
                clusterId,
                momentMillis,
                members,
                tokens,
                stored,
                null,
                null,
                false)
            : new Header(
                format,
                members.getFirst().database(),
                edition,
                tables,
                clusterId,
                momentMillis,
                null,
                null,
                stored,
                null,
                null,
                false);
    return Parallel.each(folder.loop(), writes.iterator(), Supplier::get).thenApply(_ -> header);
  }

  /**
   * Writes the header, unless an earlier try of this backup has. It fails if another backup has
   * ended since this one began, for that may have deleted objects that this one counts on.
   */
  CompletableFuture<Done> complete(Backup.Job job, Header header) {
    return folder
        .checkClaim(job.id())
        .thenCompose(_ -> retiredNumbers())
        .thenCompose(retired -> {
          int number =
              Stream.concat(retired.stream(), Stream.of(job.earlier()))
                      .max(Integer::compare)
                      .orElseThrow()
                  + 1;
          return headersSince(job)
              .thenCompose(since -> since.isEmpty() ? writeHeader(job, number, header) : DONE);
        })
        .thenCompose(_ -> headersSince(job))
        .thenCompose(since -> {
          Header own =
              since.values().stream()
                  .flatMap(Optional::stream)
                  .filter(each -> each.isOf(job))
                  .findFirst()
                  .orElseThrow(this::overtaken);
          return own.edition().equals(header.edition()) ? DONE : deleteTables(header);
        });
  }

  /** Either {@link #withdraw} sees the note, or this sees that the claim is gone. */
  private CompletableFuture<Done> writeHeader(Backup.Job job, int number, Header header) {
    return folder
        .write(sentBy(job) + "/" + number, job.id().getBytes(UTF_8))
        .thenCompose(_ -> folder.checkClaim(job.id()))
        .thenCompose(_ -> folder.writeIfAbsent(headerFile(number), Codec.encode(header)));
  }

  /**
   * Undoes a backup that has failed. Any of these requests may reach the store much later, so they
   * delete only under names that no other backup will ever use. Its objects therefore stay.
   */
  CompletableFuture<Done> withdraw(Backup.Job job) {
    return folder
        .release(job.id())
        .thenCompose(_ -> folder.leave(job.id()))
        .thenCompose(_ -> folder.list(sentBy(job)))
        .thenCompose(sent -> inTurn(numbersIn(sent).toList(), number -> retire(job, number)))
        .thenCompose(_ -> folder.list(TABLES))
        .thenCompose(editions ->
            inTurn(
                editions.stream().filter(edition -> isOf(job.id(), edition)).toList(),
                edition -> deleteUnlessComplete(job, edition)))
        .thenCompose(_ -> leave(job));
  }

  /** An older copy of the cluster takes up a job that has long since succeeded. */
  private CompletableFuture<Done> deleteUnlessComplete(Backup.Job job, String edition) {
    return headersSince(job)
        .thenCompose(since ->
            since.values().stream()
                    .flatMap(Optional::stream)
                    .anyMatch(header -> header.edition().equals(edition))
                ? DONE
                : folder.deleteFolder(TABLES + "/" + edition));
  }

  /** No other backup will take the number, and the job's header is void whenever it arrives. */
  private CompletableFuture<Done> retire(Backup.Job job, int number) {
    return folder
        .write(RETIRED_NUMBERS + "/" + number, job.id().getBytes(UTF_8))
        .thenCompose(_ -> isVoid(number))
        .thenCompose(isVoid -> isVoid ? deleteHeader(number) : DONE);
  }

  private CompletableFuture<Boolean> isVoid(int retired) {
    return folder
        .readIfSound(RETIRED_NUMBERS + "/" + retired)
        .thenCombine(
            readIfSound(headerFile(retired), Header.class),
            (jobId, header) ->
                jobId.isPresent()
                    && header.isPresent()
                    && isOf(new String(jobId.get(), UTF_8), header.get().edition()));
  }

  private static boolean isOf(String jobId, String edition) {
    return edition.startsWith(jobId + "-");
  }

  private CompletableFuture<List<Integer>> retiredNumbers() {
    return folder.list(RETIRED_NUMBERS).thenApply(names -> numbersIn(names).toList());
  }

  private CompletableFuture<SortedMap<Integer, Optional<Header>>> headersSince(Backup.Job job) {
    return headersAfter(job.earlier());
  }

  /** By number. One that is damaged is empty. */
  CompletableFuture<SortedMap<Integer, Optional<Header>>> headersAfter(int earlier) {
    SortedMap<Integer, Optional<Header>> headers = new TreeMap<>();
    return numbers()
        .thenCompose(numbers ->
            inTurn(
                numbers.stream().filter(number -> number > earlier).toList(),
                number ->
                    readIfSound(headerFile(number), Header.class)
                        .thenAccept(
                            header -> headers.put(number, header.map(BackupIndex::ofKnownFormat)))))
        .thenApply(_ -> headers);
  }

  CompletableFuture<Done> deleteTables(Header header) {
    return folder.deleteFolder(TABLES + "/" + header.edition());
  }

  /** Deletes what only the running backup needed. */
  CompletableFuture<Done> leave(Backup.Job job) {
    return folder.deleteFolder(notesOf(job)).thenCompose(_ -> folder.leave(job.id()));
  }

  /** For a complete backup, whose first try can then no longer succeed in any cluster. */
  CompletableFuture<Done> endFirstTry(Backup.Job job) {
    return job.firstId() == null ? DONE : folder.leave(job.firstId());
  }

  /** The numbers of the complete backups, rising. */
  CompletableFuture<List<Integer>> numbers() {
    return headerNumbers()
        .thenCompose(all -> {
          Set<Integer> numbers = new TreeSet<>(all);
          return retiredNumbers()
              .thenCompose(retired ->
                  inTurn(
                      retired.stream().filter(all::contains).toList(),
                      number ->
                          isVoid(number).thenApply(isVoid -> isVoid && numbers.remove(number))))
              .thenApply(_ -> List.copyOf(numbers));
        });
  }

  private CompletableFuture<List<Integer>> headerNumbers() {
    return folder
        .list("")
        .thenCombine(
            folder.list(LATER_HEADERS),
            (top, later) ->
                Stream.concat(
                        top.contains(FIRST_HEADER) ? Stream.of(1) : Stream.empty(),
                        numbersIn(later))
                    .sorted()
                    .toList());
  }

  private static Stream<Integer> numbersIn(List<String> names) {
    return names.stream().filter(name -> name.matches("\\d{1,9}")).map(Integer::valueOf);
  }

  /** For 0, the latest. */
  CompletableFuture<Header> readHeader(int wanted) {
    return numbers()
        .thenCompose(numbers -> {
          if (numbers.isEmpty()) {
            throw folder.unusable("it holds no complete backup: its header is missing");
          }
          if (wanted != 0 && !numbers.contains(wanted)) {
            throw folder.unusable(
                "it has no backup number " + wanted + "; tallow backups lists them");
          }
          return read(headerFile(wanted == 0 ? numbers.getLast() : wanted), Header.class)
              .thenApply(BackupIndex::ofKnownFormat);
        });
  }

  CompletableFuture<List<Reports.Backup>> list() {
    return headersAfter(0)
        .thenApply(headers ->
            headers.entrySet().stream()
                .map(each -> report(each.getKey(), each.getValue()))
                .toList());
  }

  /** A damaged one is listed too, or a restore of the latest would quietly take an older one. */
  private static Reports.Backup report(int number, Optional<Header> sound) {
    return sound
        .map(header ->
            new Reports.Backup(
                number,
                header.startedAtMillis(),
                header.database() == null,
                header.names(),
                header.tables()))
        .orElse(Reports.Backup.damaged(number));
  }

  CompletableFuture<TableCopy> readTable(String edition, int number) {
    return read(tableFile(edition, number), TableCopy.class);
  }

  CompletableFuture<Optional<TableCopy>> readTableIfSound(String edition, int number) {
    return readIfSound(tableFile(edition, number), TableCopy.class);
  }

  CompletableFuture<Done> deleteHeader(int number) {
    return folder.delete(List.of(headerFile(number)));
  }

  private static int formatAt(int clusterVersion) {
    return Feature.SMALL_PAGES.isOn(clusterVersion) ? FORMAT : FORMAT_WITH_LARGE_PAGES;
  }

  private static Header ofKnownFormat(Header header) {
    if (header.format() > FORMAT) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "the backup has format " + header.format() + "; this version reads up to " + FORMAT);
    }
    return header;
  }

  /** Each backup has its own, which a deposed leader's late write for another cannot reach. */
  private static String notesOf(Backup.Job job) {
    return "parts-" + job.id();
  }

  private static String sentBy(Backup.Job job) {
    return notesOf(job) + "/" + HEADERS_SENT;
  }

  private static String headerFile(int number) {
    return number == 1 ? FIRST_HEADER : LATER_HEADERS + "/" + number;
  }

  private static String tableFile(String edition, int number) {
    return TABLES + "/" + edition + "/" + number;
  }

  private <T> CompletableFuture<Optional<T>> readIfSound(String file, Class<T> type) {
    return folder
        .readIfSound(file)
        .thenApply(sound -> sound.map(bytes -> Codec.decode(bytes, type)));
  }

  private <T> CompletableFuture<T> read(String file, Class<T> type) {
    return folder.read(file).thenApply(bytes -> Codec.decode(bytes, type));
  }
}
