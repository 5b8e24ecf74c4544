package io.tallow.disk.log;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.io.DamageException;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.DiskCondition.Need;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import io.tallow.disk.log.Marks.Mark;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all logs on a node, in one sequence of files. Whatever arrives during one sync
 * shares the next.
 *
 * <p>It runs on a loop of its own, which reads the writers' appends, syncs them and replies without
 * waking another thread. The node's main loop, which answers probes and queries' confirmations,
 * therefore never waits for the disk. That loop learns of synced entries through {@link
 * #takeSynced}.
 */
final class Journal {

  private static final int TICKS_UNTIL_IDLE = 3;
  private static final int STAGING_BYTES = 512 << 10;

  /**
   * Space is freed by the file. A file that fills slowly therefore ends after this many ticks, once
   * it holds a sixteenth of the full size.
   */
  private static final int TICKS_UNTIL_OLD = 30;

  /** A larger group is written by another thread, so that the next one is read meanwhile. */
  private static final int MOST_BYTES_ON_LOOP = 128 << 10;

  /** An entry that the index has yet to take. It counts among its file's live entries. */
  record Synced(Directory directory, Location location) {}

  /** A verified entry, on its way to the disk. */
  private record Entry(Directory directory, byte[] bytes) {}

  /** What one sync covers. */
  private static final class Group {
    final List<Entry> entries = new ArrayList<>();
    final List<CompletableFuture<Done>> waiting = new ArrayList<>();
    long bytes;
    boolean marking;
  }

  private final Loop loop;

  private final DiskCondition condition;
  private final int fileBytes;
  private final long mostQueuedBytes;
  private final JournalFiles files;
  private final Marks marks = new Marks();
  private final ByteBuffer staging;
  private final byte[] zeros;

  private final Queue<Synced> synced = new ConcurrentLinkedQueue<>();
  private volatile JournalBudget budget = JournalBudget.AMPLE;
  private Group queued = new Group();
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

  /**
   * Verifies consecutive entries, and completes once they are synced. Appends complete in order.
   * When one fails, so do all that were queued behind it.
   */
  CompletableFuture<Done> append(long lease, long firstEntry, List<byte[]> entries, Need need) {
    if (queuedBytes > mostQueuedBytes) {
      throw new TallowException(ErrorCode.OVERLOADED, "the disk is too far behind");
    }
    List<Entry> verified = new ArrayList<>(entries.size());
    long bytes = 0;
    for (byte[] entry : entries) {
      verified.add(verify(entry, lease, firstEntry + verified.size()));
      bytes += entry.length;
      condition.claimRoomForLog(entry.length, need);
    }
    queued.entries.addAll(verified);
    queued.bytes += bytes;
    queuedBytes += bytes;
    return nextSync();
  }

  /** Also waits for a synced mark, after which damage to the entries cannot pass for a tear. */
  CompletableFuture<Done> appendAndMark(
      long lease, long firstEntry, List<byte[]> entries, Need need) {
    CompletableFuture<Done> stored = append(lease, firstEntry, entries, need);
    // These entries may write over the marks of earlier ones, so their group repeats those.
    queued.marking = true;
    return stored.thenCompose(_ -> mark());
  }

  /** Throws if the disk is full or failing. */
  void requireRoom() {
    condition.claimRoomForLog(0, Need.USUAL);
  }

  /** Gives the oldest entry that was synced and not yet taken. Any thread may ask. */
  @Nullable Synced takeSynced() {
    return synced.poll();
  }

  /** Gives the budget as of the last tick. Any thread may ask. */
  JournalBudget budget() {
    return budget;
  }

  private static Entry verify(byte[] bytes, long lease, long entry) {
    try {
      Directory directory = EntryFormat.verify(bytes);
      directory.requireIdentity(lease, entry);
      return new Entry(directory, bytes);
    } catch (DamageException damage) {
      throw new TallowException(ErrorCode.CORRUPT, "an entry arrived damaged: " + damage);
    }
  }

  /** Writes a mark for the last entry of each log that is synced by now. */
  private CompletableFuture<Done> mark() {
    queued.marking = true;
    return nextSync();
  }

  private CompletableFuture<Done> nextSync() {
    CompletableFuture<Done> done = new CompletableFuture<>();
    queued.waiting.add(done);
    commitAfterThisTurn();
    return done;
  }

  private void commitAfterThisTurn() {
    if (!committing && !queued.waiting.isEmpty()) {
      committing = true;
      loop.execute(this::commit);
    }
  }

  /** Frees files, tries a failed disk again, and marks the latest entries as synced. */
  void tick() {
    idleTicks++;
    activeTicks++;
    boolean busy = committing || idleTicks < TICKS_UNTIL_IDLE;
    if (!busy && active != null && !active.isNeeded()) {
      active = null;
    }
    files.collect(active, busy && !isOld());
    files.check();
    budget = files.budget();
    if (endsWithEntries || (!committing && condition.isFailing())) {
      mark();
    }
  }

  private void commit() {
    Group group = queued;
    queued = new Group();
    endsWithEntries = !group.entries.isEmpty();
    idleTicks = 0;
    boolean fresh = active == null || (isComplete() && endsWithEntries);
    JournalFile file = fresh ? startFile() : Objects.requireNonNull(active);
    int start = activeEnd;
    List<Mark> due = group.marking ? marks.due() : List.of();
    Callable<List<Frame>> write =
        () -> {
          condition.makeClaimedRoom();
          if (fresh) {
            files.prepare(file);
          }
          // A write would hide that the file was cut short or written over.
          files.requireInPlace(file);
          return writeAndSync(file, start, group.entries, due);
        };
    condition.journalWriteBegan();
    (group.bytes > MOST_BYTES_ON_LOOP ? loop.offload(write) : loop.block(write))
        .whenComplete((frames, failure) -> {
          queuedBytes -= group.bytes;
          condition.journalWriteEnded(failure == null);
          if (failure == null) {
            if (group.marking) {
              marks.written(file, start);
            }
            succeed(group, file, frames);
          } else {
            fail(group, file, condition.failed(failure));
          }
          committing = false;
          commitAfterThisTurn();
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

  private void succeed(Group group, JournalFile file, List<Frame> frames) {
    activeEnd = frames.getLast().end();
    for (int i = 0; i < group.entries.size(); i++) {
      Frame frame = frames.get(i);
      Location location = new Location(file, frame.entryPosition(), frame.length());
      marks.synced(frame.lease(), frame.entry(), location);
      file.retain();
      synced.add(new Synced(group.entries.get(i).directory(), location));
    }
    group.waiting.forEach(append -> append.complete(Done.DONE));
  }

  /** After a failed sync nothing is known of the file's end, so it is never written again. */
  private void fail(Group group, JournalFile file, Throwable failure) {
    file.length = 0;
    active = null;
    queuedBytes = 0;
    group.waiting.addAll(queued.waiting);
    queued = new Group();
    group.waiting.forEach(append -> append.completeExceptionally(failure));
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
