package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.procedures.BackupIndex.Part;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Archived;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Makes a backup of one {@link Checkpoint}. Storage nodes first rebuild each region, which turns
 * its log records into objects and so frees the logs soon. They then copy the older objects.
 *
 * <p>The disk nodes keep what it needs only while they have room. If something is gone, it takes a
 * later checkpoint, and keeps the files that it has copied.
 */
final class CheckpointCopy {
  /** A suspension or a cancellation takes effect, and progress shows, after about so long. */
  private static final Duration SLICE = Duration.ofSeconds(1);

  private static final int MOST_A_SLICE = 4096;
  private static final int OBJECTS_A_REQUEST = 8;

  /**
   * A read also fails while disk nodes restart, which is no reason to begin again. And if an object
   * is lost for good, each new checkpoint only leaves more files behind.
   */
  private static final Backoff PATIENCE_WITH_LOSS =
      Backoff.doubling(Duration.ofSeconds(5), Duration.ofMinutes(10));

  /** The one step of such a backup. Only the leader's memory has its progress. */
  @Since(6)
  record Copy(Backup.Job job) implements Backup.Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.checkpoints().of(job).advance();
    }
  }

  /** One region, and the id under which the backup files its objects. */
  private record Source(Region region, long filedUnder) {}

  private record Chunk(Source source, List<ObjectName> names, Archived.Remote remote) {}

  private record File(long filedUnder, ObjectName name) {}

  /** The work on one checkpoint. A late reply changes only the attempt that asked. */
  private static final class Attempt {
    final Checkpoint checkpoint;
    final List<Source> sources;
    final CheckpointLogs logs;

    final Map<Long, Source> toRebuild = new LinkedHashMap<>();
    final Set<Chunk> toCopy = new LinkedHashSet<>();
    final Map<Long, RegionRequest.Rebuilt> rebuiltById = new HashMap<>();
    @Nullable Long missingSince;

    Attempt(Context context, Backup.Job job, Checkpoint checkpoint) {
      this.checkpoint = checkpoint;
      sources =
          checkpoint
              .regions()
              .map(region -> new Source(region, job.filedUnder(context, region)))
              .toList();
      logs =
          new CheckpointLogs(
              context, checkpoint.regions().flatMap(region -> checkpoint.spansOf(region).stream()));
      sources.forEach(source -> toRebuild.put(source.region().id(), source));
    }
  }

  private final Context context;
  private final Ledger<Task> ledger;
  private final Backup.Job job;

  /** With a size that each does not exceed. */
  private final Map<File, Integer> copied = new HashMap<>();

  private @Nullable Attempt present;
  private int attempts;
  private long pinnedFrom = DiskRequest.Pin.NOTHING;

  CheckpointCopy(Context context, Ledger<Task> ledger, Backup.Job job) {
    this.context = context;
    this.ledger = ledger;
    this.job = job;
  }

  long objectsPinnedFrom() {
    return pinnedFrom;
  }

  long logsPinnedFrom() {
    return present == null || !present.toRebuild.isEmpty() ? pinnedFrom : DiskRequest.Pin.NOTHING;
  }

  private Outcome<Task, Change> advance() {
    Attempt attempt = present;
    if (attempt == null) {
      pinnedFrom = context.state().index();
      return whenReady(_ ->
          context.call("the disk nodes", context.checkpoints()::pin, _ -> whenReady(this::take)));
    }
    if (!attempt.logs.haveEnds()) {
      return work(attempt, "the ends of the logs", attempt.logs::findEnds);
    }
    requireNoStrayStamp();
    int regions = attempt.sources.size();
    if (!attempt.toRebuild.isEmpty()) {
      return work(
          attempt,
          "the newest rows, %d of %d regions copied"
              .formatted(regions - attempt.toRebuild.size(), regions),
          io -> slice(io, attempt.toRebuild.values(), source -> rebuild(io, attempt, source)));
    }
    if (!attempt.toCopy.isEmpty()) {
      int left = attempt.toCopy.stream().mapToInt(some -> some.names.size()).sum();
      return work(
          attempt,
          "the older rows, %d objects left".formatted(left),
          io -> slice(io, attempt.toCopy, objects -> copy(io, attempt, objects)));
    }
    return complete(attempt);
  }

  private Outcome<Task, Change> whenReady(Function<LeaderTime, Outcome<Task, Change>> then) {
    return doubt()
        .orElseGet(() -> {
          LeaderTime cut =
              context.cutThrough(Checkpoint.writers(context.state(), job.databases(context)));
          return cut == null
              ? new Outcome.Wait<>(Context.CUTS, "the owners to learn the leader's time")
              : then.apply(cut);
        });
  }

  private Optional<Outcome<Task, Change>> doubt() {
    return Checkpoint.regionInDoubt(context.state(), job.databases(context))
        .map(region ->
            context.waitOn(
                region.id(),
                "table %s to recover from an accepted loss"
                    .formatted(context.catalog().table(region.tableId()).schema().name())));
  }

  private void requireNoStrayStamp() {
    if (context.environment().network().stamp().index() > context.state().index()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "a node has heard from a copy of this cluster that is further on, so the backup could miss"
              + " rows; keep the copy apart, stop all nodes at once, start them, and run it again");
    }
  }

  /** The writers' promises have brought their stamps, and the catalog may overtake those later. */
  private Outcome<Task, Change> take(LeaderTime cut) {
    requireNoStrayStamp();
    var checkpoint =
        new Checkpoint(
            context.state(),
            ledger,
            cut,
            context.wallNanos(),
            context.expiryTime(),
            job.databases(context));
    present = new Attempt(context, job, checkpoint);
    attempts++;
    return context.next(new Copy(job), new Change.CheckpointTaken());
  }

  /** Any failure shows in the procedure, and the step then runs again. */
  private Outcome<Task, Change> work(
      Attempt attempt, String progress, Function<Environment, CompletableFuture<Done>> work) {
    return context.call(
        progress,
        io ->
            work.apply(io)
                .exceptionally(failure -> {
                  TallowException error = TallowException.of(failure);
                  if (error.code() != ErrorCode.SERIALIZATION_FAILURE) {
                    throw error;
                  }
                  noteMissing(attempt, io.loop().nanoTime());
                  throw new TallowException(
                      ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()));
                }),
        _ -> {
          attempt.missingSince = null;
          return advance();
        });
  }

  private void noteMissing(Attempt attempt, long now) {
    if (attempt.missingSince == null) {
      attempt.missingSince = now;
    } else if (attempt.equals(present)
        && now - attempt.missingSince > PATIENCE_WITH_LOSS.after(attempts).toNanos()) {
      present = null;
    }
  }

  private static <T> CompletableFuture<Done> slice(
      Environment io, Collection<T> left, Function<T, CompletableFuture<?>> work) {
    long end = io.loop().nanoTime() + SLICE.toNanos();
    return Parallel.each(
        io.loop(),
        left.stream().limit(MOST_A_SLICE).toList().iterator(),
        item -> io.loop().nanoTime() < end ? work.apply(item) : completedFuture(Done.DONE));
  }

  private CompletableFuture<?> rebuild(Environment io, Attempt attempt, Source source) {
    List<LogSpan> logs =
        attempt.checkpoint.spansOf(source.region).stream()
            .flatMap(span -> attempt.logs.locate(span).stream())
            .toList();
    var request =
        new RegionRequest.Rebuild(
            job.folder(),
            job.id(),
            source.filedUnder(),
            attempt.checkpoint.of(source.region, logs));
    return ask(io, source, request)
        .thenAccept(rebuilt -> {
          if (attempt.toRebuild.remove(source.region().id()) == null) {
            return;
          }
          attempt.rebuiltById.put(source.region().id(), rebuilt);
          rebuilt.toCopy().stream()
              .filter(name -> !copied.containsKey(new File(source.filedUnder(), name)))
              .gather(Gatherers.windowFixed(OBJECTS_A_REQUEST))
              .forEach(names ->
                  attempt.toCopy.add(new Chunk(source, names, rebuilt.remote().only(names))));
        });
  }

  private CompletableFuture<?> copy(Environment io, Attempt attempt, Chunk objects) {
    Source source = objects.source;
    var request =
        new RegionRequest.ExportObjects(
            job.folder(),
            job.id(),
            source.filedUnder(),
            source.region().id(),
            attempt.checkpoint.placementOf(source.region),
            objects.names,
            objects.remote);
    return ask(io, source, request)
        .thenAccept(largest -> {
          attempt.toCopy.remove(objects);
          objects.names.forEach(
              name -> copied.put(new File(source.filedUnder(), name), largest.bytes()));
        });
  }

  /** Regions are spread evenly, so their owners are the first choice. Any storage node will do. */
  private <R> CompletableFuture<R> ask(Environment io, Source source, RegionRequest<R> request) {
    Region region = source.region();
    long worker = region.lease();
    if (context.state().leases().findLive(worker) == null) {
      OwnerChooser others = context.owners(1);
      if (others == null) {
        throw new TallowException(ErrorCode.UNAVAILABLE, "no storage node is usable");
      }
      worker = others.choose(region.group());
    }
    return context.folders().copy(worker, request).apply(io);
  }

  private Outcome<Task, Change> complete(Attempt attempt) {
    Checkpoint checkpoint = attempt.checkpoint;
    Map<Long, List<Part>> parts =
        attempt.sources.stream()
            .collect(
                groupingBy(
                    source -> source.region().tableId(),
                    mapping(source -> partOf(attempt, source), toList())));
    int version = context.state().version();
    FolderCalls calls = context.folders();
    return calls.call(
        job.folder(),
        index ->
            index.writeTables(
                job,
                context.config().clusterId(),
                version,
                TimeUnit.NANOSECONDS.toMillis(checkpoint.wallNanos()),
                checkpoint.schemas(),
                id -> completedFuture(parts.getOrDefault(id, List.of())),
                checkpoint.tokens(),
                checkpoint.alerts()),
        header ->
            calls.call(
                job.folder(),
                index -> index.complete(job, header),
                _ -> context.next(new Backup.Prune(job, null))));
  }

  private Part partOf(Attempt attempt, Source source) {
    RegionRequest.Rebuilt rebuilt = requireNonNull(attempt.rebuiltById.get(source.region().id()));
    int largest =
        rebuilt.toCopy().stream()
            .mapToInt(name -> requireNonNull(copied.get(new File(source.filedUnder(), name))))
            .reduce(rebuilt.ofOthers().bytes(), Math::max);
    return new Part(
        source.filedUnder(), source.region().range(), rebuilt.contents(), largest, null);
  }
}
