package io.tallow.disk.backup;

import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/**
 * A folder that every node has at the same path.
 *
 * @param writer tells this writer's unfinished files from those of others
 */
record FolderStore(Path root, long writer) implements Store {
  @Override
  public void create() throws IOException {
    var _ = new FileVolume(absolute());
  }

  @Override
  public void keepPrivate() throws IOException {
    volume().keepToOwner();
  }

  @Override
  public List<String> list(String folder) throws IOException {
    return volume().list(folder);
  }

  @Override
  public boolean isEmptyFile(String name) throws IOException {
    Path file = existing().resolve(name);
    return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && Files.size(file) == 0;
  }

  /** It needs no right to write, so a backup can be restored from read-only media. */
  @Override
  public byte[] read(String file) throws IOException {
    return Files.readAllBytes(existing().resolve(file));
  }

  @Override
  public void write(String file, byte[] bytes) throws IOException {
    FileVolume volume = volume();
    // An empty file is whole from the start, and leaves nothing else behind in a crash.
    String partial = bytes.length == 0 ? file : partialName(file);
    fill(volume, partial, bytes);
    volume.rename(partial, file);
    volume.syncFolder(folderOf(file));
  }

  @Override
  public void writeIfAbsent(String file, byte[] bytes) throws IOException {
    FileVolume volume = volume();
    String partial = partialName(file);
    fill(volume, partial, bytes);
    try {
      nameIfFree(root.resolve(partial), root.resolve(file));
    } catch (FileAlreadyExistsException _) {
      // The caller reads whose it is.
    } finally {
      deleteFile(partial);
    }
    volume.syncFolder(folderOf(file));
  }

  /** Some shares have no hard links. A move looks first, which leaves a moment for a race. */
  private static void nameIfFree(Path partial, Path file) throws IOException {
    try {
      Files.createLink(file, partial);
    } catch (FileSystemException | UnsupportedOperationException _) {
      Files.move(partial, file);
    }
  }

  private static void fill(Volume volume, String file, byte[] bytes) throws IOException {
    try (Volume.File out = volume.create(file)) {
      out.write(0, ByteBuffer.wrap(bytes));
      out.sync();
    }
  }

  private String partialName(String file) {
    return file + "." + Long.toHexString(writer) + ".partial";
  }

  private static String folderOf(String file) {
    return file.substring(0, Math.max(0, file.lastIndexOf('/')));
  }

  @Override
  public void deleteFile(String file) throws IOException {
    Files.deleteIfExists(existing().resolve(file));
  }

  @Override
  public void deleteFolder(String folder) throws IOException {
    volume().delete(folder);
  }

  private FileVolume volume() throws IOException {
    return new FileVolume(existing());
  }

  private Path existing() throws IOException {
    if (!Files.isDirectory(absolute())) {
      throw new IOException("it must exist on every coordinator and storage node");
    }
    return root;
  }

  private Path absolute() throws IOException {
    if (!root.isAbsolute()) {
      throw new IOException("the path must be absolute");
    }
    return root;
  }
}
