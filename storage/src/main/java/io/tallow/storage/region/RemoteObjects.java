package io.tallow.storage.region;

import static java.util.Objects.requireNonNull;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.Parcel;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Archived;
import io.tallow.wire.runtime.Loop;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads those of a region's objects that lie in an archive, and not on the disk nodes (S29). The
 * manifest says which they are. A place stays known while a scan may still read its object, even if
 * the manifest has dropped it.
 */
public final class RemoteObjects {
  private final Loop loop;
  private final @Nullable RemoteReads limits;
  private final Map<ObjectName, Archived.Place> places = new ConcurrentHashMap<>(0);
  private final AtomicLong bytes = new AtomicLong();
  private volatile String folder = "";

  /** For a copy, which holds up nothing and so may wait for as long as the archive takes. */
  public RemoteObjects(Loop loop) {
    this(loop, null);
  }

  RemoteObjects(Loop loop, @Nullable RemoteReads limits) {
    this.loop = loop;
    this.limits = limits;
  }

  /** Any thread may call it. */
  public RemoteObjects learn(Archived.Remote remote) {
    if (!remote.items().isEmpty()) {
      folder = remote.folder();
      for (Archived.Item item : remote.items()) {
        bytes.addAndGet(places.put(item.name(), item.place()) == null ? item.place().length() : 0);
      }
    }
    return this;
  }

  /** Call it once a committed manifest says that the disk nodes have these. */
  public void fetched(Collection<ObjectName> names) {
    names.forEach(this::forget);
  }

  public void retain(List<ObjectName> live) {
    if (!places.isEmpty()) {
      Set<ObjectName> dead = new HashSet<>(places.keySet());
      live.forEach(dead::remove);
      dead.forEach(this::forget);
    }
  }

  private void forget(ObjectName name) {
    Archived.Place place = places.remove(name);
    bytes.addAndGet(place == null ? 0 : -place.length());
  }

  /** Any thread may call it. */
  public boolean has(ObjectName name) {
    return places.containsKey(name);
  }

  public long bytes() {
    return bytes.get();
  }

  /** Any thread may call it. */
  String describe(ObjectName name) {
    Archived.Place place = places.get(name);
    return place == null ? name.toString() : place.file() + " of the archive " + folder;
  }

  /** A length of -1 reads to the end. Only a whole object is verified here. */
  public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
    Archived.Place place = requireNonNull(places.get(name));
    var archive = new ArchiveFolder(loop, folder);
    Function<Parcel, CompletableFuture<byte[]>> read =
        parcel ->
            offset == 0 && length < 0
                ? archive.read(place, parcel)
                : archive.read(
                    place, offset, length < 0 ? place.length() - offset : length, parcel);
    return (limits == null ? read.apply(new Parcel()) : limits.read(archive, read))
        .exceptionally(failure -> {
          TallowException error = TallowException.of(failure);
          // The request is not at fault, and a collector that heard so would throw its rows away.
          throw error.code().isTemporary()
              ? error
              : new TallowException(ErrorCode.CORRUPT, String.valueOf(error.getMessage()));
        });
  }
}
