package io.tallow.disk.backup;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * A folder that holds one backup, at the same path on every node. Each file appears whole or not at
 * all, and ends with a checksum. The work runs off the loop, and fails with a coded error.
 */
public record BackupFolder(Loop loop, String path) {
  private static final String DATA = "data";
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private interface Work<T> {
    T on(FileVolume volume) throws IOException;
  }

  /** Where a region's object is kept. */
  public static String objectFile(long regionId, ObjectName name) {
    return "regions/" + regionId + "/" + name.epoch() + "-" + name.sequence();
  }

  /** Makes the folder this backup's own. It must be missing, empty or already claimed by it. */
  public CompletableFuture<Done> claim(String backupId) {
    return run(
        true,
        volume -> {
          List<String> present = volume.list("");
          if (!present.isEmpty() && !present.contains(marker(backupId))) {
            throw new IOException("it is not empty");
          }
          volume.keepToOwner();
          volume.create(marker(backupId)).close();
          volume.syncFolder("");
          return Done.DONE;
        });
  }

  /** Fails unless this node sees the folder that the coordinator claimed. */
  public CompletableFuture<Done> checkClaim(String backupId) {
    return run(
        false,
        volume -> {
          if (!volume.list("").contains(marker(backupId))) {
            throw new IOException("it is not the same folder on all nodes");
          }
          return Done.DONE;
        });
  }

  /** Deletes what a backup wrote, if the folder is that backup's. */
  public CompletableFuture<Done> discard(String backupId) {
    return run(
        false,
        volume -> {
          if (volume.list("").contains(marker(backupId))) {
            volume.delete(DATA);
            volume.delete(marker(backupId));
          }
          return Done.DONE;
        });
  }

  public CompletableFuture<Boolean> has(String file) {
    return run(false, _ -> Files.exists(Path.of(path, DATA, file)));
  }

  public CompletableFuture<Done> write(String file, byte[] bytes) {
    String target = DATA + "/" + file;
    String partial = target + "." + Long.toHexString(loop.random().nextLong()) + ".partial";
    return run(
        false,
        volume -> {
          try (Volume.File out = volume.create(partial)) {
            out.write(0, ByteBuffer.wrap(bytes));
            out.write(bytes.length, ByteBuffer.allocate(CHECKSUM_BYTES).putInt(0, checksum(bytes)));
            out.sync();
          }
          volume.rename(partial, target);
          volume.syncFolder(target.substring(0, target.lastIndexOf('/')));
          return Done.DONE;
        });
  }

  /** It needs no right to write, so a backup can be restored from read-only media. */
  public CompletableFuture<byte[]> read(String file) {
    return run(
        false,
        _ -> {
          byte[] stored = Files.readAllBytes(Path.of(path, DATA, file));
          int length = stored.length - CHECKSUM_BYTES;
          byte[] bytes = Arrays.copyOf(stored, Math.max(length, 0));
          if (length < 0 || ByteBuffer.wrap(stored).getInt(length) != checksum(bytes)) {
            throw new IOException(file + " is damaged");
          }
          return bytes;
        });
  }

  private <T> CompletableFuture<T> run(boolean create, Work<T> work) {
    return loop.offload(() -> {
      try {
        if (!Path.of(path).isAbsolute()) {
          throw new IOException("the path must be absolute");
        }
        if (!create && !Files.isDirectory(Path.of(path))) {
          throw new IOException("it must exist on every coordinator and storage node");
        }
        return work.on(new FileVolume(Path.of(path)));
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

  private TallowException unusable(String reason) {
    return new TallowException(ErrorCode.INVALID_VALUE, "backup folder " + path + ": " + reason);
  }

  private static String marker(String backupId) {
    return "backup-" + backupId;
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
