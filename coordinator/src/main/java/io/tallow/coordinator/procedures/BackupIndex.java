package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNullElse;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Token;
import io.tallow.wire.runtime.Environment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that describe a folder's backups. They are numbered from 1, and share the objects that
 * they have in common. Each one's header is written last, and makes it complete.
 */
record BackupIndex(BackupFolder folder) {
  private static final int FORMAT = 2;
  private static final String FIRST_HEADER = "header";
  private static final String LATER_HEADERS = "headers";
  private static final CompletableFuture<Done> DONE = CompletableFuture.completedFuture(Done.DONE);

  /**
   * What a backup holds. Format 1 has only the first four components.
   *
   * @param database null for a backup of the whole cluster
   * @param edition names the table files of one attempt, so that a deposed leader that goes on
   *     writing its own cannot mix them with its successor's
   * @param members the databases of a whole cluster, in the order of their tables
   */
  record Header(
      int format,
      @Nullable Database database,
      String edition,
      int tables,
      @Nullable String clusterId,
      long startedAtMillis,
      @Nullable List<Member> members,
      @Nullable List<Token> tokens) {
    List<Member> databases() {
      return database != null
          ? List.of(new Member(database, tables))
          : requireNonNullElse(members, List.of());
    }

    List<String> names() {
      return databases().stream().map(member -> member.database().name()).toList();
    }
  }

  record Member(Database database, int tables) {}

  /** One region's copy. */
  record Part(long regionId, KeyRange range, RegionRequest.Exported contents) {}

  record Parts(List<Part> parts) {}

  /** {@code member} is the place of its database in the header. */
  record TableCopy(TableSchema schema, List<Part> parts, int member) {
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

  CompletableFuture<Done> writeParts(Backup.Job job, long tableId, List<Part> parts) {
    return folder.write(job.partsFolder() + "/" + tableId, Codec.encode(new Parts(parts)));
  }

  /** Numbers the tables, joins each one's schema to its parts, and writes the header. */
  CompletableFuture<Done> complete(
      Backup.Job job,
      String clusterId,
      SequencedMap<Database, List<TableSchema>> databases,
      List<Token> tokens) {
    String edition = Long.toHexString(folder.loop().random().nextLong());
    List<Member> members = new ArrayList<>();
    CompletableFuture<Done> written = DONE;
    int tables = 0;
    for (var database : databases.entrySet()) {
      int member = members.size();
      members.add(new Member(database.getKey(), database.getValue().size()));
      for (TableSchema schema : database.getValue()) {
        String file = tableFile(edition, tables++);
        written =
            written
                .thenCompose(_ -> read(job.partsFolder() + "/" + schema.id(), Parts.class))
                .thenCompose(copied ->
                    folder.write(
                        file, Codec.encode(new TableCopy(schema, copied.parts(), member))));
      }
    }
    Header header =
        job.isWholeCluster()
            ? new Header(
                FORMAT, null, edition, tables, clusterId, job.startedAtMillis(), members, tokens)
            : new Header(
                FORMAT,
                members.getFirst().database(),
                edition,
                tables,
                clusterId,
                job.startedAtMillis(),
                null,
                null);
    return written.thenCompose(
        _ -> folder.write(headerFile(job.earlier() + 1), Codec.encode(header)));
  }

  /** The numbers of the complete backups, rising. */
  CompletableFuture<List<Integer>> numbers() {
    return folder
        .list("")
        .thenCombine(
            folder.list(LATER_HEADERS),
            (top, later) ->
                Stream.concat(
                        top.contains(FIRST_HEADER) ? Stream.of(1) : Stream.empty(),
                        later.stream()
                            .filter(name -> name.matches("\\d{1,9}"))
                            .map(Integer::valueOf))
                    .sorted()
                    .toList());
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
          return header(wanted == 0 ? numbers.getLast() : wanted);
        });
  }

  CompletableFuture<Reports.Backups> list() {
    List<Reports.Backup> all = new ArrayList<>();
    return numbers()
        .thenCompose(numbers ->
            inTurn(
                numbers,
                number ->
                    header(number)
                        .thenApply(header ->
                            all.add(
                                new Reports.Backup(
                                    number,
                                    header.startedAtMillis(),
                                    header.database() == null,
                                    header.names(),
                                    header.tables())))))
        .thenApply(_ -> new Reports.Backups(all));
  }

  CompletableFuture<TableCopy> readTable(String edition, int number) {
    return read(tableFile(edition, number), TableCopy.class);
  }

  CompletableFuture<Done> deleteHeader(int number) {
    return folder.delete(List.of(headerFile(number)));
  }

  /**
   * Deletes the backups before the last few, and the objects that only they name. An object that a
   * running backup adds is named by none of them, so even a deposed leader cannot take it.
   */
  CompletableFuture<Done> prune(int keep) {
    return numbers()
        .thenCompose(numbers -> {
          int expired = Math.max(0, numbers.size() - keep);
          Set<String> needed = new HashSet<>();
          return expired == 0
              ? DONE
              : inTurn(
                      numbers.subList(expired, numbers.size()),
                      number ->
                          header(number).thenCompose(this::objectsOf).thenApply(needed::addAll))
                  .thenCompose(
                      _ -> inTurn(numbers.subList(0, expired), number -> delete(number, needed)));
        });
  }

  /** The header goes first, so that no backup is listed without its objects. */
  private CompletableFuture<Done> delete(int number, Set<String> needed) {
    return header(number)
        .thenCompose(header ->
            objectsOf(header)
                .thenCompose(objects -> {
                  objects.removeAll(needed);
                  return deleteHeader(number).thenCompose(_ -> folder.delete(objects));
                })
                .thenCompose(_ -> folder.deleteFolder("tables/" + header.edition())));
  }

  private CompletableFuture<Set<String>> objectsOf(Header header) {
    Set<String> files = new HashSet<>();
    return inTurn(
            IntStream.range(0, header.tables()).boxed().toList(),
            number ->
                readTable(header.edition(), number)
                    .thenAccept(table -> {
                      for (Part part : table.parts()) {
                        part.contents()
                            .objects()
                            .forEach(object ->
                                files.add(BackupFolder.objectFile(part.regionId(), object)));
                      }
                    }))
        .thenApply(_ -> files);
  }

  private CompletableFuture<Header> header(int number) {
    return read(headerFile(number), Header.class)
        .thenApply(header -> {
          if (header.format() > FORMAT) {
            throw new TallowException(
                ErrorCode.NOT_SUPPORTED,
                "the backup has format "
                    + header.format()
                    + "; this version reads up to "
                    + FORMAT);
          }
          return header;
        });
  }

  private static CompletableFuture<Done> inTurn(
      List<Integer> numbers, IntFunction<CompletableFuture<?>> work) {
    CompletableFuture<Done> done = DONE;
    for (int number : numbers) {
      done = done.thenCompose(_ -> work.apply(number)).thenApply(_ -> Done.DONE);
    }
    return done;
  }

  private static String headerFile(int number) {
    return number == 1 ? FIRST_HEADER : LATER_HEADERS + "/" + number;
  }

  private static String tableFile(String edition, int number) {
    return "tables/" + edition + "/" + number;
  }

  private <T> CompletableFuture<T> read(String file, Class<T> type) {
    return folder.read(file).thenApply(bytes -> Codec.decode(bytes, type));
  }
}
