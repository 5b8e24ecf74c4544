package io.tallow.disk.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A place for backups that all nodes reach under one name: a folder, or a prefix in S3. Each file
 * appears whole or not at all, and ends with a checksum. The work runs off the loop, and fails with
 * a coded error, which is a temporary one while the store is away.
 */
public record BackupFolder(Loop loop, String path) {
  private static final String DATA = "data";
  private static final String REGIONS = "regions";
  private static final Pattern OBJECT = Pattern.compile("\\d+-\\d+(\\.\\p{XDigit}+\\.partial)?");
  private static final String OWNERS_MARK = "backup-";

  /** Names the cluster that has the folder. It stays when a first backup fails. */
  private static final String CLUSTER = "cluster";

  private static final Pattern OWN_NAME =
      Pattern.compile(DATA + "|" + CLUSTER + "(\\.\\p{XDigit}+\\.partial)*");
  private static final Pattern MARK = Pattern.compile("(backup|adding)-[0-9a-f]{1,16}");

  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private interface Work<T> {
    T on(Store store) throws IOException;
  }

  /** One spelling for those that differ only in dots and slashes. Links are not followed. */
  public static String plainName(String path) {
    try {
      return Path.of(path).normalize().toString();
    } catch (InvalidPathException _) {
      return path;
    }
  }

  /** Where a region's object is kept. */
  public static String objectFile(long regionId, ObjectName name) {
    return REGIONS + "/" + regionId + "/" + name.epoch() + "-" + name.sequence();
  }

  CompletableFuture<Boolean> exists() {
    return run(Store::exists);
  }

  /** Makes the folder if it is missing. */
  public CompletableFuture<Done> create() {
    return run(store -> {
      store.create();
      return Done.DONE;
    });
  }

  /**
   * Makes a folder without a complete backup this backup's own. It must be empty, or hold only what
   * the cluster's earlier tries have left. Of two clusters that try at once, one is refused.
   */
  public CompletableFuture<Done> claim(String backupId, String clusterId) {
    String mark = ownersMark(backupId);
    return run(store -> {
      List<String> present = store.list("");
      boolean isNamed = present.contains(CLUSTER);
      for (String name : present) {
        boolean isOwn = OWN_NAME.matcher(name).matches() || isMark(store, name);
        if (!isOwn || !(isNamed || present.contains(mark) || name.startsWith(CLUSTER))) {
          throw new IOException("it is not empty: it holds " + name);
        }
      }
      if (!isNamed) {
        store.writeIfAbsent(CLUSTER, clusterId.getBytes(UTF_8));
      }
      if (!new String(store.read(CLUSTER), UTF_8).equals(clusterId)) {
        throw new IOException("another cluster has claimed it");
      }
      for (String abandoned : rivals(present, mark)) {
        store.deleteFile(abandoned);
      }
      store.keepPrivate();
      store.write(mark, new byte[0]);
      // A copy of the cluster has its id. Of two that mark and then look, one sees the other.
      if (!rivals(store.list(""), mark).isEmpty()) {
        store.deleteFile(mark);
        throw new IOException("another cluster or backup has claimed it");
      }
      return Done.DONE;
    });
  }

  /** A backup that begins again leaves its first try's claim, which an original may still use. */
  public CompletableFuture<Done> claimOrJoin(
      String backupId, @Nullable String firstId, String clusterId) {
    return firstId == null
        ? claim(backupId, clusterId)
        : run(store -> store.list("").contains(ownersMark(firstId)))
            .thenCompose(isClaimed -> isClaimed ? join(backupId) : claim(backupId, clusterId));
  }

  /** Makes the folder ready for an archive. It must be empty, unless its data has one of these. */
  CompletableFuture<Done> reserveFor(Set<String> own) {
    return run(store -> {
      store.create();
      List<String> others = new ArrayList<>(store.list(""));
      List<String> data = others.remove(DATA) ? store.list(DATA) : List.of();
      others.addAll(data);
      if (!others.isEmpty() && data.stream().noneMatch(own::contains)) {
        throw new IOException("it is neither empty nor an archive: it holds " + others.getFirst());
      }
      store.keepPrivate();
      return Done.DONE;
    });
  }

  /** Lets a backup add to those that are there. */
  public CompletableFuture<Done> join(String backupId) {
    return run(store -> {
      store.write(guestsMark(backupId), new byte[0]);
      return Done.DONE;
    });
  }

  /** Fails unless this node sees the folder that the coordinator claimed or joined. */
  public CompletableFuture<Done> checkClaim(String backupId) {
    return run(store -> {
      List<String> present = store.list("");
      if (!present.contains(ownersMark(backupId)) && !present.contains(guestsMark(backupId))) {
        throw new IOException(
            "it is not the same folder on all nodes, or another backup has claimed it");
      }
      return Done.DONE;
    });
  }

  /** Undoes {@link #join}. */
  public CompletableFuture<Done> leave(String backupId) {
    return run(store -> {
      store.deleteFile(guestsMark(backupId));
      return Done.DONE;
    });
  }

  /** Undoes {@link #claim}. The cluster keeps the folder, with the objects that it has copied. */
  public CompletableFuture<Done> release(String backupId) {
    return run(store -> {
      store.deleteFile(ownersMark(backupId));
      return Done.DONE;
    });
  }

  public CompletableFuture<List<String>> list(String folder) {
    return run(store -> store.list(folder.isEmpty() ? DATA : DATA + "/" + folder));
  }

  /** Every {@link #objectFile} that is there, and what crashes have left of others. */
  public CompletableFuture<List<String>> objectFiles() {
    return run(store -> {
      List<String> files = new ArrayList<>();
      for (String region : store.list(DATA + "/" + REGIONS)) {
        if (region.matches("\\d+")) {
          String folder = REGIONS + "/" + region;
          store.list(DATA + "/" + folder).stream()
              .filter(OBJECT.asMatchPredicate())
              .forEach(name -> files.add(folder + "/" + name));
        }
      }
      return files;
    });
  }

  public CompletableFuture<Done> write(String file, byte[] bytes) {
    return write(file, Parcel.of(bytes));
  }

  /** It uses the parcel up. */
  public CompletableFuture<Done> write(String file, Parcel contents) {
    return run(store -> {
      contents.change(BackupFolder::withChecksum);
      store.write(DATA + "/" + file, contents);
      return Done.DONE;
    });
  }

  /** Leaves a file that is there as it is. The caller reads whose it is. */
  public CompletableFuture<Done> writeIfAbsent(String file, byte[] bytes) {
    return run(store -> {
      store.writeIfAbsent(DATA + "/" + file, withChecksum(bytes));
      return Done.DONE;
    });
  }

  /**
   * Whether the object is there, whole. A sound file with other bytes is an error: an earlier
   * backup may need it, so it cannot be replaced.
   */
  public CompletableFuture<Boolean> holds(String file, Parcel contents) {
    return run(store -> {
      byte[] stored = soundOrNull(store, file, contents);
      byte[] bytes = contents.loaded();
      if (stored != null
          && !Arrays.equals(stored, 0, stored.length - CHECKSUM_BYTES, bytes, 0, bytes.length)) {
        throw new IOException(
            file
                + " differs from the cluster's object of that name, as after a return to an older"
                + " copy of the cluster; use a new folder");
      }
      return stored != null;
    });
  }

  public CompletableFuture<byte[]> read(String file) {
    return read(file, new Parcel());
  }

  public CompletableFuture<byte[]> read(String file, Parcel through) {
    return run(store -> verified(file, store.read(DATA + "/" + file, through)));
  }

  private static byte[] verified(String file, byte[] stored) throws IOException {
    if (!isSound(stored)) {
      throw new IOException(file + " is damaged");
    }
    return withoutChecksum(stored);
  }

  /** Reads part of a file, or less if it ends sooner. The caller verifies the bytes. */
  public CompletableFuture<byte[]> read(String file, int offset, int length, Parcel through) {
    return run(store -> store.read(DATA + "/" + file, offset, length, through));
  }

  /** The same, and it gives no bytes for a file that is missing. */
  public CompletableFuture<byte[]> readIfPresent(String file, int offset, int length) {
    return run(store -> {
      try {
        return store.read(DATA + "/" + file, offset, length, new Parcel());
      } catch (NoSuchFileException _) {
        return new byte[0];
      }
    });
  }

  /** Empty if the file is longer. A reader can thus ask for many at once, in bounded memory. */
  public CompletableFuture<Optional<byte[]>> readIfShorterThan(String file, int bytes) {
    return run(store -> {
      byte[] stored = store.read(DATA + "/" + file, 0, bytes, new Parcel());
      return stored.length == bytes ? Optional.empty() : Optional.of(verified(file, stored));
    });
  }

  /** Empty if the file is missing or damaged. Any other failure says nothing about the file. */
  public CompletableFuture<Optional<byte[]>> readIfSound(String file) {
    return run(store ->
        Optional.ofNullable(soundOrNull(store, file, new Parcel()))
            .map(BackupFolder::withoutChecksum));
  }

  /** In order. Those that are missing are passed over. */
  public CompletableFuture<Done> delete(Collection<String> files) {
    return run(store -> {
      for (String file : files) {
        store.deleteFile(DATA + "/" + file);
      }
      return Done.DONE;
    });
  }

  public CompletableFuture<Done> deleteFolder(String folder) {
    return run(store -> {
      store.deleteFolder(DATA + "/" + folder);
      return Done.DONE;
    });
  }

  public TallowException unusable(String reason) {
    return new TallowException(ErrorCode.INVALID_VALUE, "backup folder " + path + ": " + reason);
  }

  private <T> CompletableFuture<T> run(Work<T> work) {
    long writer = loop.random().nextLong();
    return loop.offloadAt(
        path,
        () -> {
          try {
            return work.on(
                path.startsWith("s3:")
                    ? S3Store.at(path)
                    : new FolderStore(Path.of(path).normalize(), writer));
          } catch (Store.AwayException away) {
            throw new TallowException(
                ErrorCode.UNAVAILABLE, unusable(String.valueOf(away.getMessage())).getMessage());
          } catch (NoSuchFileException missing) {
            throw unusable(missing.getFile() + " is missing");
          } catch (AccessDeniedException denied) {
            throw unusable(
                "the user that runs the nodes has no permission for " + denied.getFile());
          } catch (FileSystemException refused) {
            throw unusable(refused.toString());
          } catch (IOException | InvalidPathException failure) {
            throw unusable(String.valueOf(failure.getMessage()));
          }
        });
  }

  private static String ownersMark(String backupId) {
    return OWNERS_MARK + backupId;
  }

  private static List<String> rivals(List<String> present, String mark) {
    return present.stream()
        .filter(name -> name.startsWith(OWNERS_MARK) && !name.equals(mark))
        .toList();
  }

  /** A name is no proof: backup-2027 may be somebody's folder. */
  private static boolean isMark(Store store, String name) throws IOException {
    return MARK.matcher(name).matches() && store.isEmptyFile(name);
  }

  private static String guestsMark(String backupId) {
    return "adding-" + backupId;
  }

  private static byte @Nullable [] soundOrNull(Store store, String file, Parcel through)
      throws IOException {
    try {
      byte[] stored = store.read(DATA + "/" + file, through);
      return isSound(stored) ? stored : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** No file is empty, and four zeros would pass for the checksum of one. */
  private static boolean isSound(byte[] stored) {
    int length = stored.length - CHECKSUM_BYTES;
    return length > 0 && ByteBuffer.wrap(stored).getInt(length) == checksum(stored, length);
  }

  private static byte[] withChecksum(byte[] bytes) {
    byte[] stored = Arrays.copyOf(bytes, bytes.length + CHECKSUM_BYTES);
    ByteBuffer.wrap(stored).putInt(bytes.length, checksum(bytes, bytes.length));
    return stored;
  }

  private static byte[] withoutChecksum(byte[] stored) {
    return Arrays.copyOf(stored, stored.length - CHECKSUM_BYTES);
  }

  static int checksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
