package io.tallow.disk.backup;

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
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * A place for backups that all nodes reach under one name: a folder, or a prefix in S3. Each file
 * appears whole or not at all, and ends with a checksum. The work runs off the loop, and fails with
 * a coded error.
 */
public record BackupFolder(Loop loop, String path) {
  private static final String DATA = "data";
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private interface Work<T> {
    T on(Store store) throws IOException;
  }

  /** Where a region's object is kept. */
  public static String objectFile(long regionId, ObjectName name) {
    return "regions/" + regionId + "/" + name.epoch() + "-" + name.sequence();
  }

  /** Makes the folder if it is missing. */
  public CompletableFuture<Done> create() {
    return run(store -> {
      store.create();
      return Done.DONE;
    });
  }

  /** Makes the folder this backup's own. It must be missing, empty or already claimed by it. */
  public CompletableFuture<Done> claim(String backupId) {
    return run(store -> {
      store.create();
      List<String> present = store.list("");
      if (!present.isEmpty() && !present.contains(ownersMark(backupId))) {
        throw new IOException(
            present.contains(DATA)
                ? "it is not empty; --incremental adds to the backups in it"
                : "it is not empty");
      }
      store.keepPrivate();
      store.write(ownersMark(backupId), new byte[0]);
      return Done.DONE;
    });
  }

  /** Lets a backup add to those that are there. It owns nothing, so it can discard none of them. */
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
        throw new IOException("it is not the same folder on all nodes");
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

  /** Deletes what a backup wrote, if the folder is that backup's own. */
  public CompletableFuture<Done> discard(String backupId) {
    return run(store -> {
      if (store.has(ownersMark(backupId))) {
        store.deleteFolder(DATA);
        store.deleteFile(ownersMark(backupId));
      }
      return Done.DONE;
    });
  }

  public CompletableFuture<List<String>> list(String folder) {
    return run(store -> store.list(folder.isEmpty() ? DATA : DATA + "/" + folder));
  }

  public CompletableFuture<Boolean> has(String file) {
    return run(store -> store.has(DATA + "/" + file));
  }

  public CompletableFuture<Done> write(String file, byte[] bytes) {
    return run(store -> {
      byte[] stored = Arrays.copyOf(bytes, bytes.length + CHECKSUM_BYTES);
      ByteBuffer.wrap(stored).putInt(bytes.length, checksum(bytes));
      store.write(DATA + "/" + file, stored);
      return Done.DONE;
    });
  }

  public CompletableFuture<byte[]> read(String file) {
    return run(store -> {
      byte[] stored = store.read(DATA + "/" + file);
      int length = stored.length - CHECKSUM_BYTES;
      byte[] bytes = Arrays.copyOf(stored, Math.max(length, 0));
      if (length < 0 || ByteBuffer.wrap(stored).getInt(length) != checksum(bytes)) {
        throw new IOException(file + " is damaged");
      }
      return bytes;
    });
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
    return loop.offload(() -> {
      try {
        return work.on(
            path.startsWith("s3:") ? S3Store.at(path) : new FolderStore(Path.of(path), writer));
      } catch (NoSuchFileException missing) {
        throw unusable(missing.getFile() + " is missing");
      } catch (AccessDeniedException denied) {
        throw unusable("the user that runs the nodes has no permission for " + denied.getFile());
      } catch (FileSystemException refused) {
        throw unusable(refused.toString());
      } catch (IOException | InvalidPathException failure) {
        throw unusable(String.valueOf(failure.getMessage()));
      }
    });
  }

  private static String ownersMark(String backupId) {
    return "backup-" + backupId;
  }

  private static String guestsMark(String backupId) {
    return "adding-" + backupId;
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
