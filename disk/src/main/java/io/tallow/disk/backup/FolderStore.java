package io.tallow.disk.backup;

import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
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
  public boolean exists() {
    return !Files.notExists(root);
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
  public byte[] read(String file, Parcel through) throws IOException {
    Path path = existing().resolve(file);
    try (InputStream in = Files.newInputStream(path)) {
      through.receive(in, Files.size(path));
    }
    return through.take();
  }

  @Override
  public byte[] read(String file, int offset, int length, Parcel through) throws IOException {
    try (SeekableByteChannel in = Files.newByteChannel(existing().resolve(file))) {
      through.receive(Channels.newInputStream(in.position(offset)), length, length);
    }
    return through.take();
  }

  @Override
  public void write(String file, Parcel contents) throws IOException {
    FileVolume volume = volume();
    // An empty file is whole from the start, and leaves nothing else behind in a crash.
    String partial = contents.loaded().length == 0 ? file : partialName(file);
    try {
      fill(volume, partial, contents);
    } catch (Parcel.RecalledException recalled) {
      deleteFile(partial);
      throw recalled;
    }
    volume.rename(partial, file);
    volume.syncFolder(folderOf(file));
  }

  @Override
  public void writeAgreed(String file, byte[] bytes) throws IOException {
    FileVolume volume = volume();
    String partial = partialName(file);
    fill(volume, partial, Parcel.of(bytes));
    try {
      nameIfFree(root.resolve(partial), root.resolve(file));
    } catch (FileAlreadyExistsException _) {
      // The caller reads whose it is.
    } finally {
      deleteFile(partial);
    }
    volume.syncFolder(folderOf(file));
  }

  /** Some shares have no hard links. A move looks first. */
  private static void nameIfFree(Path partial, Path file) throws IOException {
    try {
      Files.createLink(file, partial);
    } catch (FileSystemException | UnsupportedOperationException _) {
      Files.move(partial, file);
    }
  }

  private static void fill(Volume volume, String file, Parcel contents) throws IOException {
    try (Volume.File out = volume.create(file);
        InputStream in = contents.open()) {
      byte[] piece = new byte[Parcel.PIECE_BYTES];
      long position = 0;
      for (int count; (count = in.read(piece)) > 0; position += count) {
        out.write(position, ByteBuffer.wrap(piece, 0, count));
      }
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
