package io.tallow.disk.backup;

import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  public boolean has(String file) throws IOException {
    return Files.exists(existing().resolve(file));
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
    String partial = bytes.length == 0 ? file : file + "." + Long.toHexString(writer) + ".partial";
    try (Volume.File out = volume.create(partial)) {
      out.write(0, ByteBuffer.wrap(bytes));
      out.sync();
    }
    volume.rename(partial, file);
    volume.syncFolder(file.substring(0, Math.max(0, file.lastIndexOf('/'))));
  }

  @Override
  public void writeIfAbsent(String file, byte[] bytes) throws IOException {
    try {
      Files.write(
          existing().resolve(file), bytes, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    } catch (FileAlreadyExistsException _) {
      // The caller reads whose it is.
    }
  }

  @Override
  public void deleteFile(String file) throws IOException {
    volume().delete(file);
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
