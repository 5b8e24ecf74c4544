package io.tallow.disk.upkeep;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.log.LogStore;
import io.tallow.disk.object.ObjectFolders;
import io.tallow.model.ObjectName;
import io.tallow.wire.DiskRequest.ReadEntries;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Slowly reads everything, so that the stores notice damage while other copies are still good. A
 * pass over years of data takes days, so it notes its place among the objects, and goes on from
 * there after a restart.
 */
final class Scrubber {
  /** Opening a file costs about as much as reading this much. */
  private static final int BYTES_PER_FILE = 64 << 10;

  /** The last object that was read. */
  private record Place(long regionId, ObjectName name) {
    static final Place START = new Place(0, new ObjectName(0, 0));
  }

  private final Loop loop;
  private final LogStore logs;
  private final ObjectFolders folders;
  private final Throttle throttle;
  private final Duration period;
  private final NumbersFile file;
  private Place noted = Place.START;
  private long notedAt;

  Scrubber(Loop loop, Volume volume, LogStore logs, ObjectFolders folders, DiskSettings settings) {
    this.loop = loop;
    this.file = new NumbersFile(volume, "scrub-place");
    this.logs = logs;
    this.folders = folders;
    this.throttle = new Throttle(loop, settings.scrubBytesPerSecond());
    this.period = settings.scrubPeriod();
  }

  /** The first reading comes soon, because a start is when damage is likeliest. */
  void start() {
    loop.offload(() -> file.read(3))
        .thenAccept(read ->
            read.ifPresent(
                numbers -> noted = new Place(numbers[0], new ObjectName(numbers[1], numbers[2]))))
        .whenComplete(
            (_, _) -> loop.schedule(Duration.ofNanos(period.toNanos() / 20), this::scrub));
  }

  private void scrub() {
    Place after = noted;
    notedAt = loop.nanoTime();
    Tasks.inSequence(loop, logs.leases(), lease -> scrubLog(lease, 0, logs.endEntry(lease)))
        .thenCompose(_ ->
            Tasks.inSequence(
                loop,
                folders.regionIds().stream().filter(id -> id >= after.regionId()).toList(),
                id -> scrubRegion(id, after)))
        .thenCompose(_ -> note(Place.START))
        .whenComplete((_, _) -> loop.schedule(period, this::scrub));
  }

  private CompletableFuture<Integer> scrubLog(long lease, long from, long end) {
    long first = logs.nextHeld(lease, from);
    if (first >= end) {
      return CompletableFuture.completedFuture(0);
    }
    return logs.read(new ReadEntries(lease, first, end))
        .thenCompose(page -> throttle.pay(page.items()).thenApply(_ -> page.endEntry()))
        .exceptionally(_ -> first + 1)
        .thenComposeAsync(next -> scrubLog(lease, next, end), loop);
  }

  private CompletableFuture<Integer> scrubRegion(long regionId, Place after) {
    List<ObjectName> names =
        folders.names(regionId).stream()
            .filter(name -> regionId > after.regionId() || name.compareTo(after.name()) > 0)
            .sorted()
            .toList();
    return Tasks.inSequence(loop, names, name -> scrubObject(new Place(regionId, name)));
  }

  private CompletableFuture<Integer> scrubObject(Place place) {
    return Tasks.countFailure(
            folders
                .verify(place.regionId(), place.name())
                .thenCompose(bytes -> throttle.pay((long) bytes + BYTES_PER_FILE)))
        .thenCompose(failed ->
            loop.nanoTime() - notedAt < period.toNanos() / 20
                ? CompletableFuture.completedFuture(failed)
                : note(place));
  }

  /** If the file cannot be written, a restart only reads some objects again. */
  private CompletableFuture<Integer> note(Place place) {
    if (place.equals(noted)) {
      return CompletableFuture.completedFuture(0);
    }
    noted = place;
    notedAt = loop.nanoTime();
    return Tasks.countFailure(
        loop.offload(() -> {
          file.write(place.regionId(), place.name().epoch(), place.name().sequence());
          return place;
        }));
  }
}
