package io.tallow.wire.netty;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallow.wire.runtime.Volume;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A volume in a real folder. */
public final class FileVolume implements Volume {
  /** The JDK copies a heap buffer into a native one of equal size, and keeps that per thread. */
  private static final int MAX_TRANSFER = 256 << 10;

  private static final Set<StandardOpenOption> READ_WRITE = Set.of(READ, WRITE);

  private final Path root;

  /** Makes the folder, durably, if it is missing. */
  public FileVolume(Path root) throws IOException {
    this.root = root.toAbsolutePath().normalize();
    makeFolder(this.root);
  }

  @Override
  public File create(String path) throws IOException {
    Path file = resolveForWriting(path);
    // Truncating instead would also empty the file under its other links.
    Files.deleteIfExists(file);
    return new OpenFile(FileChannel.open(file, CREATE_NEW, READ, WRITE));
  }

  @Override
  public File open(String path) throws IOException {
    return new OpenFile(FileChannel.open(resolve(path), READ_WRITE));
  }

  @Override
  public Object identity(String path) throws IOException {
    Object key = Files.readAttributes(resolve(path), BasicFileAttributes.class).fileKey();
    return Objects.requireNonNullElse(key, path);
  }

  /** The root of a new file system counts as empty. */
  @Override
  public List<String> list(String folder) throws IOException {
    return children(resolve(folder)).stream()
        .map(child -> String.valueOf(child.getFileName()))
        .filter(name -> !(folder.isEmpty() && name.equals("lost+found")))
        .sorted()
        .toList();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(resolve(from), resolveForWriting(to), ATOMIC_MOVE);
  }

  @Override
  public void link(String existing, String added) throws IOException {
    try {
      Files.createLink(resolveForWriting(added), resolve(existing));
    } catch (FileAlreadyExistsException _) {
      // Linking twice is allowed.
    }
  }

  @Override
  public void delete(String path) throws IOException {
    delete(resolve(path));
  }

  @Override
  public void syncFolder(String folder) throws IOException {
    sync(resolve(folder));
  }

  @Override
  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** Makes a file's bytes or a folder's names durable. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }

  /** Tokens would guard nothing if any user of the machine could read the rows. */
  public void keepToOwner() {
    try {
      Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException | UnsupportedOperationException refused) {
      LoggerFactory.getLogger(FileVolume.class)
          .warn("other users may be able to read {}: {}", root, refused.toString());
    }
  }

  private Path resolve(String path) {
    if (!path.contains("..") && !path.startsWith("/")) {
      return root.resolve(path);
    }
    Path resolved = root.resolve(path).normalize();
    if (!resolved.startsWith(root)) {
      throw new IllegalArgumentException("'" + path + "' is outside the volume");
    }
    return resolved;
  }

  private Path resolveForWriting(String path) throws IOException {
    Path file = resolve(path);
    makeFolder(Objects.requireNonNull(file.getParent()));
    return file;
  }

  /** Locked, so that no thread uses a folder that another has made but not yet synced. */
  private synchronized void makeFolder(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      makeFolder(parent);
      Files.createDirectories(folder);
      try {
        sync(parent);
      } catch (IOException failure) {
        // The next try would take the folder for a synced one.
        Files.deleteIfExists(folder);
        throw failure;
      }
    }
  }

  private static void delete(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : children(path)) {
        delete(child);
      }
    }
    Files.deleteIfExists(path);
  }

  private static List<Path> children(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private record OpenFile(FileChannel channel) implements File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      for (long next = position; into.hasRemaining(); ) {
        int start = into.position();
        int count = channel.read(window(into), next);
        if (count < 0) {
          throw new EOFException("the file ends before byte " + next);
        }
        into.position(start + count);
        next += count;
      }
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      for (long next = position; from.hasRemaining(); ) {
        int start = from.position();
        int count = channel.write(window(from), next);
        from.position(start + count);
        next += count;
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer window(ByteBuffer buffer) {
      return buffer.isDirect() || buffer.remaining() <= MAX_TRANSFER
          ? buffer
          : buffer.slice(buffer.position(), MAX_TRANSFER);
    }
  }
}
