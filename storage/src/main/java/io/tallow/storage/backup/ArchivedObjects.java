package io.tallow.storage.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.disk.backup.Pack;
import io.tallow.engine.Engine;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.storage.region.RemoteObjects;
import io.tallow.storage.region.Services;
import io.tallow.wire.ArchiveRequest.Copies;
import io.tallow.wire.ArchiveRequest.Destination;
import io.tallow.wire.ArchiveRequest.Wanted;
import io.tallow.wire.Archived;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Copies some regions' manifests to an archive. It packs the objects that the archive lacks, and
 * then the listings. An object that the disk nodes do not give holds up only its own manifests.
 */
final class ArchivedObjects {
  private static final int REGIONS_AT_ONCE = 16;

  /** A failure loses the work of one request, and a first round may have terabytes to copy. */
  private static final int MOST_FILES = 32;

  private record Key(long regionId, ObjectName name) {}

  private record Lacking(Key key, Placement placement, RemoteObjects remote) {}

  private record Opened(Key manifest, Engine.Listed objects) {}

  private final Services services;
  private final CopyMemory memory;
  private final CopyPace pace;
  private final ArchiveFolder folder;
  private final Destination to;
  private final Map<Key, Place> places = new HashMap<>();
  private final Map<Key, String> unreadable = new HashMap<>();
  private final Map<Key, Lacking> lacking = new LinkedHashMap<>();
  private final List<Opened> opened = new ArrayList<>();
  private @Nullable String missing;
  private boolean borrows;

  ArchivedObjects(
      Services services, CopyMemory memory, CopyPace pace, ArchiveFolder folder, Destination to) {
    this.pace = pace;
    this.services = services;
    this.memory = memory;
    this.folder = folder;
    this.to = to;
  }

  CompletableFuture<Copies> copy(List<Wanted> regions) {
    CompletableFuture<?> surveyed = completedFuture(Done.DONE);
    for (List<Wanted> some :
        regions.stream().gather(Gatherers.windowFixed(REGIONS_AT_ONCE)).toList()) {
      surveyed =
          surveyed.thenCompose(_ ->
              CompletableFuture.allOf(
                  some.stream().map(this::survey).toArray(CompletableFuture<?>[]::new)));
    }
    return surveyed
        .thenCompose(_ -> packObjects(List.copyOf(lacking.values()), MOST_FILES))
        .thenCompose(_ -> packListings());
  }

  private CompletableFuture<?> survey(Wanted region) {
    CompletableFuture<?> surveyed = readEarlier(region);
    for (ObjectName name : region.manifests()) {
      var manifest =
          new Lacking(
              new Key(region.regionId(), name),
              region.placement(),
              new RemoteObjects(services.loop()));
      surveyed =
          surveyed
              .thenCompose(_ -> read(manifest))
              .thenAccept(bytes -> {
                if (bytes.isEmpty()) {
                  missing = unreadable.get(manifest.key);
                } else {
                  note(region, manifest.key, bytes.get());
                }
              });
    }
    return surveyed;
  }

  /** If that listing is lost, the region is copied anew. Later checkpoints then do without it. */
  private CompletableFuture<?> readEarlier(Wanted region) {
    Place earlier = region.earlier();
    if (earlier == null) {
      return completedFuture(Done.DONE);
    }
    return folder
        .read(earlier)
        .thenAccept(bytes ->
            Codec.decode(bytes, Archived.Listing.class)
                .items()
                .forEach(item -> places.put(new Key(region.regionId(), item.name()), item.place())))
        .exceptionally(failure -> {
          TallowException error = TallowException.of(failure);
          if (error.code().isTemporary()) {
            throw error;
          }
          LoggerFactory.getLogger(ArchivedObjects.class)
              .warn("Archiving region {} anew: {}", region.regionId(), error.getMessage());
          return null;
        });
  }

  private void note(Wanted region, Key manifest, byte[] bytes) {
    var next =
        new Opened(manifest, services.engine().objectsOf(region.range(), manifest.name, bytes));
    opened.add(next);
    Archived.Remote listed =
        Archived.Remote.ofSection(next.objects.remote()).only(next.objects.all());
    if (BackupFolder.plainName(listed.folder()).equals(BackupFolder.plainName(to.folder()))) {
      listed.items().forEach(item -> borrow(new Key(region.regionId(), item.name()), item.place()));
    }
    RemoteObjects remote = new RemoteObjects(services.loop()).learn(listed);
    keysOf(next)
        .filter(key -> !places.containsKey(key))
        .forEach(key -> lacking.put(key, new Lacking(key, region.placement(), remote)));
  }

  /** A remote object that lies in this very archive needs no copy. */
  private void borrow(Key key, Place place) {
    borrows |= places.putIfAbsent(key, place) == null;
  }

  private static Stream<Key> keysOf(Opened opened) {
    return Stream.concat(Stream.of(opened.manifest.name), opened.objects.all().stream())
        .distinct()
        .map(name -> new Key(opened.manifest.regionId, name));
  }

  private CompletableFuture<Optional<byte[]>> read(Lacking object) {
    Key key = object.key;
    CompletableFuture<byte[]> bytes =
        object.remote.has(key.name)
            ? object.remote.read(key.name, 0, -1)
            : services.objects().get(object.placement, key.regionId, key.name, 0, -1);
    return bytes
        .thenApply(Optional::of)
        .exceptionally(failure -> {
          unreadable.put(key, String.valueOf(TallowException.of(failure).getMessage()));
          return Optional.empty();
        });
  }

  /** One try at a file. A try that loses its memory to another folder is thrown away. */
  private final class Filling {
    final String file = folder.newFile(to.history(), to.round());
    final Map<Key, Place> added = new HashMap<>();
    int taken;

    CompletableFuture<byte[]> fill(List<Lacking> objects, Pack pack) {
      if (taken == objects.size() || pack.isFull()) {
        return completedFuture(pack.toBytes());
      }
      Lacking next = objects.get(taken++);
      return read(next)
          .thenComposeAsync(
              bytes -> {
                bytes.ifPresent(each -> added.put(next.key, pack.add(each)));
                return fill(objects, pack);
              },
              services.loop());
    }
  }

  private CompletableFuture<Done> packObjects(List<Lacking> objects, int filesLeft) {
    if (objects.isEmpty() || filesLeft == 0) {
      return completedFuture(Done.DONE);
    }
    List<Filling> tries = new ArrayList<>();
    return memory
        .toFolder(
            to.folder(),
            () -> {
              tries.add(new Filling());
              return tries.getLast().fill(objects, new Pack(tries.getLast().file));
            },
            parcel ->
                tries.getLast().added.isEmpty()
                    ? completedFuture(Done.DONE)
                    : folder.files().write(tries.getLast().file, parcel))
        .thenCompose(_ ->
            pace.restAfter(tries.getLast().added.values().stream().mapToLong(Place::length).sum()))
        .thenCompose(_ -> {
          places.putAll(tries.getLast().added);
          return packObjects(objects.subList(tries.getLast().taken, objects.size()), filesLeft - 1);
        });
  }

  private CompletableFuture<Copies> packListings() {
    var pack = new Pack(folder.newFile(to.history(), to.round()));
    List<Archived.Stored> whole = new ArrayList<>();
    Map<Long, Key> unfinished = new LinkedHashMap<>();
    for (Opened each : opened) {
      List<Key> absent =
          keysOf(each)
              .filter(key -> !places.containsKey(key))
              .filter(key ->
                  !(unreadable.containsKey(key) && each.objects.dispensable().contains(key.name)))
              .toList();
      if (absent.isEmpty()) {
        whole.add(list(each.manifest, keysOf(each), pack));
      } else {
        unfinished.put(each.manifest.regionId, each.manifest);
        absent.stream().map(unreadable::get).filter(Objects::nonNull).forEach(why -> missing = why);
      }
    }
    List<Archived.Stored> partial = new ArrayList<>();
    unfinished.forEach((regionId, manifest) -> {
      Stream<Key> ofAllItsManifests =
          opened.stream()
              .filter(each -> each.manifest.regionId == regionId)
              .flatMap(ArchivedObjects::keysOf);
      partial.add(list(manifest, ofAllItsManifests.distinct(), pack));
    });
    var copies = new Copies(whole, partial, missing, borrows);
    return opened.isEmpty()
        ? completedFuture(copies)
        : folder.files().write(pack.file(), pack.toBytes()).thenApply(_ -> copies);
  }

  private Archived.Stored list(Key manifest, Stream<Key> objects, Pack pack) {
    List<Archived.Item> items =
        objects
            .filter(places::containsKey)
            .map(key -> new Archived.Item(key.name, requireNonNull(places.get(key))))
            .toList();
    return new Archived.Stored(
        manifest.regionId, manifest.name, pack.add(Codec.encode(new Archived.Listing(items))));
  }
}
