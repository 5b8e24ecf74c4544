package io.tallow.disk.log;

import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all logs on a node, in one sequence of files. Whatever arrives during one sync
 * shares the next. A file is deleted once the index points to nothing in it.
 */
final class Journal {
  private static final int MOST_QUEUED_BYTES = 128 << 20;
  private static final int STAGING_BYTES = 512 << 10;

  /** A verified entry, on its way to the disk. */
  record Entry(Directory directory, byte[] bytes) {}

  private record Write(List<Entry> entries, CompletableFuture<List<Location>> synced) {}

  private final Loop loop;
  private final Volume volume;
  private final DiskCondition condition;
  private final int fileBytes;
  private final List<JournalFile> files;
  private final ByteBuffer staging;
  private final byte[] zeros;
  private long nextNumber;

  private List<Write> queued = new ArrayList<>();
  private long queuedBytes;
  private boolean committing;
  private @Nullable JournalFile active;
  private int activeEnd;
  private boolean endsWithEntries;

  Journal(
      Loop loop,
      Volume volume,
      DiskCondition condition,
      int fileBytes,
      List<JournalFile> existing) {
    this.loop = loop;
    this.volume = volume;
    this.condition = condition;
    this.fileBytes = fileBytes;
    this.files = new ArrayList<>(existing);
    this.staging = ByteBuffer.allocateDirect(Math.min(STAGING_BYTES, fileBytes / 16));
    this.zeros = new byte[staging.capacity()];
    this.nextNumber = existing.isEmpty() ? 1 : existing.getLast().number() + 1;
  }

  /** Opens and scans the files. It blocks. */
  static List<JournalFile> recover(Volume volume, JournalScan.Findings findings)
      throws IOException {
    List<JournalFile> files =
        volume.list(JournalFile.FOLDER).stream()
            .flatMap(name -> JournalFile.named(name).stream())
            .toList();
    for (JournalFile file : files) {
      file.open(volume);
      // A killed process leaves bytes that can be read but are not yet safe from a power loss.
      file.handle().sync();
      JournalScan.scan(file, findings);
    }
    return files;
  }

  /** Writes complete in order. When one fails, so do all that were queued behind it. */
  CompletableFuture<List<Location>> append(List<Entry> entries) {
    if (queuedBytes > MOST_QUEUED_BYTES) {
      throw new TallowException(ErrorCode.OVERLOADED, "the disk is too far behind");
    }
    Write write = new Write(entries, new CompletableFuture<>());
    queued.add(write);
    entries.forEach(entry -> queuedBytes += entry.bytes().length);
    if (!committing) {
      committing = true;
      loop.execute(this::commit);
    }
    return write.synced();
  }

  /** Tries a failed disk again, and marks the end of an idle journal as synced. */
  void tick() {
    if (!committing && (endsWithEntries || condition.isFailing())) {
      append(List.of());
    }
  }

  void deleteUnusedFiles() {
    List<JournalFile> unused =
        files.stream().filter(file -> file.liveEntries == 0 && !file.equals(active)).toList();
    files.removeAll(unused);
    for (JournalFile file : unused) {
      condition.write(() -> {
        file.delete(volume);
        return Done.DONE;
      });
    }
  }

  private void commit() {
    List<Write> group = queued;
    queued = new ArrayList<>();
    List<Entry> entries = new ArrayList<>();
    group.forEach(write -> entries.addAll(write.entries()));
    endsWithEntries = !entries.isEmpty();
    boolean fresh = active == null || (activeEnd >= fileBytes && endsWithEntries);
    JournalFile file = fresh ? startFile() : Objects.requireNonNull(active);
    int start = activeEnd;
    condition
        .writeJournal(() -> {
          if (fresh) {
            file.create(volume);
          }
          return writeAndSync(file, start, entries);
        })
        .whenComplete((frames, failure) -> {
          entries.forEach(entry -> queuedBytes -= entry.bytes().length);
          if (failure == null) {
            succeed(group, file, frames);
          } else {
            fail(group, failure);
          }
          committing = !queued.isEmpty();
          if (committing) {
            commit();
          }
        });
  }

  private JournalFile startFile() {
    JournalFile file = new JournalFile(nextNumber++, loop.random().nextLong());
    files.add(file);
    active = file;
    activeEnd = FileHeader.BYTES;
    return file;
  }

  private void succeed(List<Write> group, JournalFile file, List<Frame> frames) {
    activeEnd = frames.getLast().end();
    Iterator<Frame> next = frames.iterator();
    for (Write write : group) {
      List<Location> locations = new ArrayList<>(write.entries().size());
      while (locations.size() < write.entries().size()) {
        Frame frame = next.next();
        locations.add(new Location(file, frame.entryPosition(), frame.length()));
      }
      write.synced().complete(locations);
    }
  }

  /** After a failed sync nothing is known of the file's end, so it is never written again. */
  private void fail(List<Write> group, Throwable failure) {
    active = null;
    queuedBytes = 0;
    group.addAll(queued);
    queued = new ArrayList<>();
    group.forEach(write -> write.synced().completeExceptionally(failure));
    deleteUnusedFiles();
  }

  private List<Frame> writeAndSync(JournalFile file, int start, List<Entry> entries)
      throws IOException {
    Output output = new Output(file.handle(), start);
    List<Frame> frames = new ArrayList<>();
    int position = start;
    for (Entry entry : entries) {
      Directory directory = entry.directory();
      Frame frame =
          new Frame(position, entry.bytes().length, start, directory.lease(), directory.entry());
      frames.add(frame);
      output.put(file.encode(frame));
      output.put(entry.bytes());
      position = frame.end();
    }
    if (entries.isEmpty()) {
      frames.add(new Frame(start, 0, start, 0, 0));
      output.put(file.encode(frames.getFirst()));
    }
    output.flush();
    preallocate(file, output, start);
    file.handle().sync();
    return frames;
  }

  /**
   * A sync that also has to record a file's new length takes about twice as long. Zeros written
   * ahead spare most small groups that; for large ones they would only double the bytes.
   */
  private void preallocate(JournalFile file, Output output, int groupStart) throws IOException {
    if (output.position > file.length) {
      if (output.position - groupStart < zeros.length / 4) {
        output.put(zeros);
        output.flush();
      }
      file.length = output.position;
    }
  }

  /** Gathers a group's pieces into few writes. */
  private final class Output {
    final Volume.File file;
    long position;

    Output(Volume.File file, long position) {
      this.file = file;
      this.position = position;
      staging.clear();
    }

    void put(byte[] bytes) throws IOException {
      int done = 0;
      while (done < bytes.length) {
        int size = Math.min(staging.remaining(), bytes.length - done);
        staging.put(bytes, done, size);
        done += size;
        if (!staging.hasRemaining()) {
          flush();
        }
      }
    }

    void flush() throws IOException {
      int size = staging.flip().remaining();
      file.write(position, staging);
      position += size;
      staging.clear();
    }
  }
}
