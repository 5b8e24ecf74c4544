package io.tallow.disk.log;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import io.tallow.disk.log.Marks.Mark;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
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
 * shares the next.
 */
final class Journal {

  private static final int TICKS_UNTIL_IDLE = 3;
  private static final int STAGING_BYTES = 512 << 10;

  /**
   * Space is freed by the file. A file that fills slowly therefore ends after this many ticks, once
   * it holds a sixteenth of the full size.
   */
  private static final int TICKS_UNTIL_OLD = 30;

  /** A verified entry, on its way to the disk. */
  record Entry(Directory directory, byte[] bytes) {}

  private record Write(List<Entry> entries, CompletableFuture<List<Location>> synced) {}

  private final Loop loop;

  private final DiskCondition condition;
  private final int fileBytes;
  private final long mostQueuedBytes;
  private final JournalFiles files;
  private final Marks marks = new Marks();
  private final ByteBuffer staging;
  private final byte[] zeros;

  private List<Write> queued = new ArrayList<>();
  private long queuedBytes;
  private boolean committing;
  private @Nullable JournalFile active;
  private int activeEnd;
  private boolean endsWithEntries;
  private int idleTicks;
  private int activeTicks;

  Journal(Loop loop, DiskCondition condition, DiskSettings settings, JournalFiles files) {
    this.loop = loop;
    this.condition = condition;
    this.fileBytes = settings.journalFileBytes();
    this.mostQueuedBytes = settings.queueBytes();
    this.files = files;
    this.staging = ByteBuffer.allocateDirect(Math.min(STAGING_BYTES, fileBytes / 16));
    this.zeros = new byte[staging.capacity()];
  }

  /** Writes complete in order. When one fails, so do all that were queued behind it. */
  CompletableFuture<List<Location>> append(List<Entry> entries) {
    if (queuedBytes > mostQueuedBytes && !entries.isEmpty()) {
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

  /** Writes a mark for the last entry of each log that is synced by now. */
  CompletableFuture<?> mark() {
    return append(List.of());
  }

  /** Frees files, tries a failed disk again, and marks the latest entries as synced. */
  void tick() {
    idleTicks++;
    activeTicks++;
    boolean busy = committing || idleTicks < TICKS_UNTIL_IDLE;
    if (!busy && active != null && active.liveEntries == 0) {
      active = null;
    }
    files.collect(active, busy && !isOld());
    files.check();
    if (endsWithEntries || (!committing && condition.isFailing())) {
      mark();
    }
  }

  private void commit() {
    List<Write> group = queued;
    queued = new ArrayList<>();
    List<Entry> entries = new ArrayList<>();
    group.forEach(write -> entries.addAll(write.entries()));
    endsWithEntries = !entries.isEmpty();
    idleTicks = 0;
    boolean fresh = active == null || (isComplete() && endsWithEntries);
    JournalFile file = fresh ? startFile() : Objects.requireNonNull(active);
    int start = activeEnd;
    boolean marking = group.stream().anyMatch(write -> write.entries().isEmpty());
    List<Mark> due = marking ? marks.due() : List.of();
    condition
        .writeJournal(() -> {
          if (fresh) {
            files.prepare(file);
          }
          // A write would hide that the file was cut short or written over.
          files.requireInPlace(file);
          return writeAndSync(file, start, entries, due);
        })
        .whenComplete((frames, failure) -> {
          entries.forEach(entry -> queuedBytes -= entry.bytes().length);
          if (failure == null) {
            if (marking) {
              marks.written(file, start);
            }
            succeed(group, file, frames);
          } else {
            fail(group, file, failure);
          }
          committing = !queued.isEmpty();
          if (committing) {
            commit();
          }
        });
  }

  private boolean isComplete() {
    return activeEnd >= (isOld() ? fileBytes / 16 : fileBytes);
  }

  private boolean isOld() {
    return activeTicks >= TICKS_UNTIL_OLD;
  }

  private JournalFile startFile() {
    JournalFile file = files.next();
    active = file;
    activeTicks = 0;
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
        marks.synced(frame.lease(), frame.entry(), locations.getLast());
      }
      write.synced().complete(locations);
    }
  }

  /** After a failed sync nothing is known of the file's end, so it is never written again. */
  private void fail(List<Write> group, JournalFile file, Throwable failure) {
    file.length = 0;
    active = null;
    queuedBytes = 0;
    group.addAll(queued);
    queued = new ArrayList<>();
    group.forEach(write -> write.synced().completeExceptionally(failure));
  }

  private List<Frame> writeAndSync(JournalFile file, int start, List<Entry> entries, List<Mark> due)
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
    frames.addAll(putMarks(file, output, position, start, due));
    if (frames.isEmpty()) {
      frames.add(new Frame(start, 0, start, 0, 0));
      output.put(file.encode(frames.getFirst()));
    }
    output.flush();
    preallocate(file, output, start);
    List<Mark> exposed = new ArrayList<>(due);
    exposed.removeIf(mark -> !mark.sharesSectorWith(file, start));
    if (!exposed.isEmpty()) {
      // Beyond the journal's end, where later entries write over them.
      int ahead = Marks.nextSector(frames.getLast().end());
      Output beyond = new Output(file.handle(), ahead);
      putMarks(file, beyond, ahead, start, exposed);
      beyond.flush();
      file.length = Math.max(file.length, beyond.position);
    }
    file.sync(frames.getLast().end());
    file.endsWith(frames.getLast());
    return frames;
  }

  private static List<Frame> putMarks(
      JournalFile file, Output output, int position, int synced, List<Mark> due)
      throws IOException {
    List<Frame> frames = new ArrayList<>();
    for (Mark mark : due) {
      int at = position + frames.size() * JournalFile.FRAME_BYTES;
      frames.add(new Frame(at, 0, synced, mark.lease(), mark.entry()));
      output.put(file.encode(frames.getLast()));
    }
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
