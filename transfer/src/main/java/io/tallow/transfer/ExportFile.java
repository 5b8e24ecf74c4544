package io.tallow.transfer;

import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;

import io.tallow.wire.netty.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.GZIPOutputStream;

/** Writes a file that gets its name only when it is whole. */
final class ExportFile {
  interface Content {
    /** Returns the number of rows. */
    long writeTo(Draft draft) throws IOException;
  }

  /** The file under its temporary name. */
  record Draft(Path path, boolean gzipped) {
    /** Empties it. The caller closes the stream. */
    OutputStream open() throws IOException {
      OutputStream bytes = Files.newOutputStream(path);
      return gzipped
          ? new GZIPOutputStream(bytes, 1 << 16)
          : new BufferedOutputStream(bytes, 1 << 16);
    }
  }

  private ExportFile() {}

  /** A file that is replaced keeps who may read it, and a link to it stays a link. */
  static long write(Path file, boolean replace, Content content) throws IOException {
    boolean exists = Files.exists(file);
    if (exists && !(replace && Files.isRegularFile(file))) {
      throw new TransferException(file + " exists; --force replaces a file");
    }
    Path target = exists ? file.toRealPath() : file;
    Path partial = Path.of(target + "." + ProcessHandle.current().pid() + ".partial");
    boolean keepAccess =
        exists && Files.getFileAttributeView(target, PosixFileAttributeView.class) != null;
    if (keepAccess) {
      Files.createFile(
          partial,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } else {
      Files.write(partial, new byte[0]);
    }
    try {
      long rows = content.writeTo(new Draft(partial, Format.isGzipped(file)));
      if (keepAccess) {
        copyAccess(target, partial);
      }
      DurableFiles.rename(partial, target);
      return rows;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static void copyAccess(Path from, Path to) throws IOException {
    PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
    PosixFileAttributeView view = Files.getFileAttributeView(to, PosixFileAttributeView.class);
    var permissions = new HashSet<>(old.permissions());
    try {
      view.setGroup(old.group());
      view.setOwner(old.owner());
    } catch (FileSystemException notOursToGive) {
      // What the old group was allowed must not pass to another.
      if (!view.readAttributes().group().equals(old.group())) {
        permissions.removeAll(Set.of(GROUP_READ, GROUP_WRITE, GROUP_EXECUTE));
      }
    }
    view.setPermissions(permissions);
  }
}
