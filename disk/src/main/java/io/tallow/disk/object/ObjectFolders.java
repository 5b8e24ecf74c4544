package io.tallow.disk.object;

import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.WorkLimit;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.DiskRequest.FolderDigest;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.DiskRequest.Listing;
import io.tallow.wire.DiskRequest.Retention;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Stamp;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's objects. It keeps their names in memory, and serves only verified bytes. */
public final class ObjectFolders {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectFolders.class);

  private static final int MOST_READS = 8;
  private static final int MOST_CHANGES = 6;
  private static final int MOST_WAITING = 50_000;
  private static final int FOLDERS_A_CHECK = 256;
  private static final int SAMPLES_A_CHECK = 16;

  private interface FileWork {
    void run() throws IOException;
  }

  private final Loop loop;
  private final DiskCondition condition;
  private final ObjectFiles files;
  private final NavigableMap<Long, Folder> folders = new TreeMap<>();
  private final WorkLimit reads;
  private final WorkLimit changes;
  private final long mostQueuedBytes;
  private long queuedBytes;
  private long uses;
  private int damagedObjects;
  private long lastChecked = -1;
  private long lastSampled = -1;
  private final DueDeletions due;
  private boolean checking;
  private boolean listingAll;

  private ObjectFolders(
      Loop loop, DiskCondition condition, ObjectFiles files, long mostQueuedBytes, Stamp stamp) {
    this.due = new DueDeletions(stamp);
    this.mostQueuedBytes = mostQueuedBytes;
    this.loop = loop;
    this.condition = condition;
    this.files = files;
    this.reads = new WorkLimit(loop, MOST_READS, MOST_WAITING);
    this.changes = new WorkLimit(loop, MOST_CHANGES, MOST_WAITING);
  }

  public static CompletableFuture<ObjectFolders> open(
      Loop loop, Volume volume, DiskCondition condition, long mostQueuedBytes, Stamp stamp) {
    ObjectFiles files = new ObjectFiles(volume);
    ObjectFolders store = new ObjectFolders(loop, condition, files, mostQueuedBytes, stamp);
    return loop.offload(files::recover)
        .thenApply(regions -> {
          regions.forEach((regionId, names) -> store.use(regionId).intact.addAll(names));
          return store;
        });
  }

  public CompletableFuture<Done> put(long regionId, ObjectName name, byte[] bytes) {
    condition.claimRoomForObject(bytes.length);
    return store(regionId, name, bytes);
  }

  public CompletableFuture<Done> putToFreeRoom(long regionId, ObjectName name, byte[] bytes) {
    condition.claimRoomToFreeMore(bytes.length);
    return store(regionId, name, bytes);
  }

  private CompletableFuture<Done> store(long regionId, ObjectName name, byte[] bytes) {
    if (queuedBytes > mostQueuedBytes) {
      throw new TallowException(ErrorCode.OVERLOADED, "the disk is too far behind");
    }
    queuedBytes += bytes.length;
    Folder folder = use(regionId);
    return inTurn(
            folder,
            () ->
                folder.intact.contains(name)
                    ? change(() -> files.writeUnlessPresent(regionId, name, bytes), () -> {})
                    : change(() -> write(regionId, name, bytes), () -> add(folder, name)))
        .whenComplete((_, _) -> queuedBytes -= bytes.length);
  }

  /** Blocks. */
  private void write(long regionId, ObjectName name, byte[] bytes) throws IOException {
    condition.makeClaimedRoom();
    files.write(regionId, name, bytes);
  }

  public boolean hasRoomToSpare(long bytes) {
    return condition.hasRoomToSpare(bytes);
  }

  public CompletableFuture<byte[]> get(GetObject request) {
    long regionId = request.regionId();
    ObjectName name = request.name();
    Folder folder = folders.get(regionId);
    if (folder == null || !folder.holds(name)) {
      return CompletableFuture.failedFuture(ObjectFiles.absence(regionId, name));
    }
    return reads.run(() ->
        loop.offload(() -> files.read(regionId, name, request.offset(), request.length()))
            .exceptionally(failure -> {
              throw TallowException.unwrap(failure) instanceof IOException cause
                  ? noteDamage(regionId, folder, name, cause)
                  : TallowException.of(failure);
            }));
  }

  /** Reads a whole object and gives its size. That clears it if an earlier error was passing. */
  public CompletableFuture<Integer> verify(long regionId, ObjectName name) {
    return get(new GetObject(regionId, name, 0, -1))
        .thenApply(bytes -> {
          Folder folder = folders.get(regionId);
          if (folder != null && folder.damaged.contains(name)) {
            add(folder, name);
          }
          return bytes.length;
        });
  }

  /**
   * Looks for a few files, of one folder after another. Files are seldom lost alone, so if one is
   * gone, the next calls list all folders. A file that is gone counts as damaged.
   */
  public void checkSomeFolders() {
    if (!checking && !folders.isEmpty()) {
      checking = true;
      (listingAll ? listSomeFolders() : sampleSomeFiles()).whenComplete((_, _) -> checking = false);
    }
  }

  private CompletableFuture<?> sampleSomeFiles() {
    Map<Long, Set<ObjectName>> samples = new TreeMap<>();
    for (int i = 0; i < SAMPLES_A_CHECK; i++) {
      var next = Objects.requireNonNullElse(folders.higherEntry(lastSampled), folders.firstEntry());
      lastSampled = next.getKey();
      ObjectName name = next.getValue().nextSample();
      if (name != null) {
        samples.computeIfAbsent(lastSampled, _ -> new TreeSet<>()).add(name);
      }
    }
    return loop.offload(
            () -> {
              for (var region : samples.entrySet()) {
                files.removePresent(region.getKey(), region.getValue());
              }
              return samples;
            })
        .thenCompose(absent -> {
          int before = damagedObjects;
          return confirmAbsence(absent).thenRun(() -> listingAll = damagedObjects > before);
        });
  }

  private CompletableFuture<?> listSomeFolders() {
    Map<Long, Set<ObjectName>> expected = new TreeMap<>();
    folders.tailMap(lastChecked, false).entrySet().stream()
        .limit(FOLDERS_A_CHECK)
        .forEach(next -> {
          expected.put(next.getKey(), new TreeSet<>(next.getValue().intact));
          lastChecked = next.getKey();
        });
    if (lastChecked >= folders.lastKey()) {
      lastChecked = -1;
      listingAll = false;
    }
    return loop.offload(() -> withoutPresent(expected)).thenCompose(this::confirmAbsence);
  }

  /**
   * An object may have been deleted and stored again since its file was looked for. This looks once
   * more, in the folder's turn, when nothing else changes it.
   */
  private CompletableFuture<Void> confirmAbsence(Map<Long, Set<ObjectName>> absent) {
    List<CompletableFuture<Done>> looks = new ArrayList<>();
    absent.forEach((regionId, names) -> {
      Folder folder = folders.get(regionId);
      if (folder != null && !names.isEmpty()) {
        looks.add(inTurn(folder, () -> lookFor(regionId, names)));
      }
    });
    return CompletableFuture.allOf(looks.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Done> lookFor(long regionId, Set<ObjectName> names) {
    return loop.offload(() -> withoutPresent(Map.of(regionId, names)))
        .thenApply(absent -> {
          absent.forEach(this::noteAbsence);
          return Done.DONE;
        });
  }

  /**
   * Fails unless the files of a region's intact objects are there. Peers delete theirs on this
   * word.
   */
  public CompletableFuture<Done> requirePresent(long regionId, Collection<ObjectName> names) {
    // One that is only now being written may be missing from the listing.
    Set<ObjectName> intact = new TreeSet<>(names);
    intact.retainAll(use(regionId).intact);
    Map<Long, Set<ObjectName>> expected = Map.of(regionId, intact);
    return loop.offload(() -> withoutPresent(expected))
        .thenApply(absent -> {
          absent.forEach(this::noteAbsence);
          List<ObjectName> lacking = lacking(regionId, names);
          if (!lacking.isEmpty()) {
            throw ObjectFiles.absence(regionId, lacking.getFirst());
          }
          return Done.DONE;
        });
  }

  /** Blocks. */
  private Map<Long, Set<ObjectName>> withoutPresent(Map<Long, Set<ObjectName>> names)
      throws IOException {
    for (Map.Entry<Long, Set<ObjectName>> region : names.entrySet()) {
      files.names(region.getKey()).forEach(region.getValue()::remove);
    }
    return names;
  }

  private void noteAbsence(long regionId, Set<ObjectName> names) {
    Folder folder = folders.get(regionId);
    if (folder != null) {
      names.forEach(
          name -> noteDamage(regionId, folder, name, new IOException("its file is gone")));
    }
  }

  /** Returns a region's objects, damaged ones included. */
  public List<ObjectName> names(long regionId) {
    Folder folder = folders.get(regionId);
    return folder == null ? List.of() : folder.names();
  }

  /** Gives the child the parent's objects, which this node must hold. */
  public CompletableFuture<Done> link(long parentId, long childId, List<ObjectName> names) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    Folder child = use(childId);
    return inTurn(
        child,
        () -> {
          Folder parent = use(parentId);
          List<ObjectName> added = names.stream().filter(name -> !child.holds(name)).toList();
          for (ObjectName name : added) {
            if (!parent.intact.contains(name)) {
              throw ObjectFiles.absence(parentId, name);
            }
          }
          return change(
              () -> files.link(parentId, childId, added), () -> child.intact.addAll(added));
        });
  }

  public CompletableFuture<Done> retain(long regionId, Retention retention) {
    Folder folder = folders.get(regionId);
    if (folder == null) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    folder.learn(retention);

    return sweep(regionId, folder);
  }

  /** Only the retention of a later owner can delete the present objects from now on. */
  public void keepForSalvage() {
    folders.values().forEach(Folder::keepForSalvage);
  }

  /** Puts off what became due at a stamp or later. Gives true if whole folders may go now. */
  public boolean pinFrom(long stamp) {
    if (!due.pinFrom(stamp)) {
      return false;
    }
    for (long regionId : due.regionsWithUnpinnedObjects()) {
      Folder folder = folders.get(regionId);
      if (folder != null) {
        var _ = sweep(regionId, folder);
      }
    }
    return due.hasUnpinnedFolders();
  }

  private CompletableFuture<Done> sweep(long regionId, Folder folder) {
    return inTurn(
        folder,
        () -> {
          List<ObjectName> garbage = due.unpinned(regionId, folder.garbage());
          garbage.forEach(name -> remove(folder, name));
          return garbage.isEmpty()
              ? CompletableFuture.completedFuture(Done.DONE)
              : change(() -> files.delete(regionId, garbage), () -> {});
        });
  }

  /** Returns a moment, for {@link #deleteIfUnusedSince}. */
  public long now() {
    return uses;
  }

  /**
   * Deletes a region's folder. A decision to do so rests on what the coordinator said at some
   * moment; if anybody has relied on the folder since, the region may have been placed here again.
   */
  public CompletableFuture<Done> deleteIfUnusedSince(long regionId, long moment) {
    Folder folder = folders.get(regionId);
    if (folder == null || folder.lastUse > moment || due.isPinned(regionId)) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    long lastUse = folder.lastUse;
    // Those who come later must not count on the names, even before the files are gone.
    forgetNames(folder);
    return inTurn(
        folder,
        () -> {
          forgetNames(folder);
          return change(
              () -> files.deleteRegion(regionId),
              () -> {
                if (folder.lastUse == lastUse) {
                  folders.remove(regionId);
                }
              });
        });
  }

  /** Returns those of the names that this node should have and does not, or holds damaged. */
  public List<ObjectName> lacking(long regionId, Collection<ObjectName> names) {
    Folder folder = use(regionId);
    return names.stream()
        .filter(name -> !folder.intact.contains(name) && !folder.isGarbage(name))
        .toList();
  }

  public FolderDigest digest(long regionId) {
    Folder folder = folders.get(regionId);
    return new FolderDigest(regionId, folder == null ? 0 : folder.digest());
  }

  public Listing list(long regionId) {
    Folder folder = folders.get(regionId);
    return folder == null
        ? new Listing(regionId, List.of(), null)
        : new Listing(regionId, List.copyOf(folder.intact), folder.retention());
  }

  public List<Long> regionIds() {
    return List.copyOf(folders.keySet());
  }

  public int regionCount() {
    return folders.size();
  }

  public int damagedObjects() {
    return damagedObjects;
  }

  private Folder use(long regionId) {
    Folder folder = folders.computeIfAbsent(regionId, _ -> new Folder());
    folder.lastUse = ++uses;
    due.spare(regionId);
    return folder;
  }

  private static CompletableFuture<Done> inTurn(
      Folder folder, Supplier<CompletableFuture<Done>> change) {
    CompletableFuture<Done> changed =
        folder.lastChange.handle((_, _) -> Done.DONE).thenCompose(_ -> change.get());
    folder.lastChange = changed;
    return changed;
  }

  private CompletableFuture<Done> change(FileWork work, Runnable afterwards) {
    Callable<Done> write =
        () -> {
          work.run();
          return Done.DONE;
        };
    return changes
        .run(() -> condition.write(write))
        .thenApply(done -> {
          afterwards.run();
          return done;
        });
  }

  private void forgetNames(Folder folder) {
    folder.names().reversed().forEach(name -> remove(folder, name));
  }

  private void add(Folder folder, ObjectName name) {
    remove(folder, name);
    folder.intact.add(name);
  }

  private void remove(Folder folder, ObjectName name) {
    folder.intact.remove(name);
    if (folder.damaged.remove(name)) {
      damagedObjects--;
    }
  }

  private TallowException noteDamage(
      long regionId, Folder folder, ObjectName name, IOException cause) {
    if (!folder.holds(name)) {
      return ObjectFiles.absence(regionId, name);
    }
    String message = "%s of region %d is damaged: %s".formatted(name, regionId, cause);
    if (folder.intact.remove(name)) {
      folder.damaged.add(name);
      damagedObjects++;
      LOG.error("{}", message);
    }
    return new TallowException(ErrorCode.CORRUPT, message);
  }
}
