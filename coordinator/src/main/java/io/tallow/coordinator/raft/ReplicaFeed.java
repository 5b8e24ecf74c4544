package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.consensus.Replica.Witnesses;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle.State;
import org.jspecify.annotations.Nullable;

/** The state machine that Ratis sees. It passes entries and snapshots to the replica's loop. */
final class ReplicaFeed extends BaseStateMachine {
  private static final long MIN_BYTES_BETWEEN_SNAPSHOTS = 2 << 20;
  private static final int MAX_QUEUED = 256;

  private final RaftConfig config;
  private final Loop loop;
  private final Replica replica;
  private final Leadership leadership;
  private final Consumer<Throwable> onFailure;
  private final TermFile termFile;
  private final Snapshots snapshots = new Snapshots();
  private final Semaphore room = new Semaphore(MAX_QUEUED);
  private final long bootId = new SecureRandom().nextLong();

  @SuppressWarnings("NullAway.Init") // Ratis calls initialize first.
  private volatile LogFolder logFolder;

  private volatile boolean admitted;
  private volatile boolean stopped;
  private volatile boolean snapshotIsDamaged;

  // These belong to Ratis's applying thread.
  private final Parts parts = new Parts();
  private @Nullable CommitMark commitMark;
  private long entriesSinceSnapshot;
  private long bytesSinceSnapshot;
  private @Nullable CompletableFuture<Snapshots.Draft> draft;

  ReplicaFeed(
      RaftConfig config,
      Loop loop,
      Replica replica,
      Leadership leadership,
      Consumer<Throwable> onFailure) {
    this.config = config;
    this.loop = loop;
    this.replica = replica;
    this.leadership = leadership;
    this.onFailure = onFailure;
    this.termFile = new TermFile(config.folder());
    this.admitted = config.isAlone();
  }

  CompletableFuture<Witnesses> witnesses() {
    return CompletableFuture.supplyAsync(replica::witnesses, loop);
  }

  CompletableFuture<Boolean> mayAddArbiter() {
    return CompletableFuture.supplyAsync(replica::mayAddArbiter, loop);
  }

  long bootId() {
    return bootId;
  }

  /** Whether this member has applied an entry that was proposed after it started (S15). */
  boolean isAdmitted() {
    return admitted;
  }

  Snapshots snapshots() {
    return snapshots;
  }

  /** Throws if the snapshot that would be sent is damaged, and has a new one made from memory. */
  void checkSnapshot() throws IOException {
    try {
      snapshots.read(snapshots.getLatestSnapshot());
    } catch (IOException damaged) {
      snapshotIsDamaged = true;
      throw damaged;
    }
  }

  /** Throws if what this member has said so far might not outlast a restart. It blocks. */
  void secureFiles() throws IOException {
    termFile.requireWhole();
    logFolder.secure(getLastAppliedTermIndex().getIndex());
    SingleFileSnapshotInfo latest = snapshots.getLatestSnapshot();
    if (latest != null && Files.notExists(latest.getFile().getPath())) {
      throw new IOException(latest.getFile().getPath() + " was removed while the node ran");
    }
  }

  long snapshotIndex() {
    SingleFileSnapshotInfo latest = snapshots.getLatestSnapshot();
    return latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex();
  }

  boolean needsSnapshot() {
    return snapshotIsDamaged;
  }

  /** Makes sure that the replica hears nothing more. */
  void stop() {
    stopped = true;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    logFolder =
        new LogFolder(storage.getStorageDir().getCurrentDir().toPath(), this::snapshotIndex);
    commitMark = config.isAlone() ? new CommitMark(config.folder()) : null;
    restore();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    ByteString entry = logged.getStateMachineLogEntry().getLogData();
    if (transaction.getServerRole() == RaftPeerRole.LEADER) {
      try {
        // A leader counts its own copy without having acknowledged it to anybody.
        logFolder.secure(logged.getIndex());
        markCommitted(logged.getIndex());
      } catch (IOException failure) {
        fail(failure);
        return CompletableFuture.failedFuture(failure);
      }
    }
    if (Entries.isForReplica(entry)) {
      byte[] body = Entries.body(entry);
      parts.clear();
      enqueue(() -> replica.apply(body));
    } else if (Entries.isPart(entry)) {
      parts.add(Entries.body(entry)).ifPresent(whole -> enqueue(() -> replica.apply(whole)));
    } else if (Entries.admits(entry, bootId)) {
      admitted = true;
    }
    entriesSinceSnapshot++;
    bytesSinceSnapshot += entry.size();
    updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** One mark serves all entries that were synced together. */
  private void markCommitted(long index) throws IOException {
    if (commitMark != null && !commitMark.covers(index)) {
      RaftLog log = getServer().join().getDivision(getGroupId()).getRaftLog();
      commitMark.advance(log.getTermIndex(log.getLastCommittedIndex()));
    }
  }

  /** Ratis calls this for its own entries, one of which begins every term. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    try {
      if (commitMark != null) {
        commitMark.check(term, index);
      }
    } catch (IOException lost) {
      fail(lost);
    }
    enqueue(() -> leadership.reached(term));
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    loop.execute(leadership::refresh);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> unanswered) {
    loop.execute(leadership::refresh);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    fail(cause);
  }

  /** Writes snapshots in the background, and reports each on the first call after it is done. */
  @Override
  public long takeSnapshot() throws IOException {
    CompletableFuture<Snapshots.Draft> written = draft;
    if (written == null) {
      boolean due =
          snapshotIsDamaged
              || entriesSinceSnapshot >= config.snapshotEntries()
              || bytesSinceSnapshot >= bytesWorthASnapshot();
      if (due && !parts.isMidway()) {
        beginSnapshot();
      }
    } else if (written.isDone()) {
      draft = null;
      if (snapshots.publish(written.join())) {
        snapshotIsDamaged = false;
        return written.join().last().getIndex();
      }
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  /** Ratis calls this when it has received a whole snapshot. */
  @Override
  public void pause() {
    getLifeCycle().transition(State.PAUSING);
    getLifeCycle().transition(State.PAUSED);
    try {
      snapshots.syncReceived();
    } catch (IOException failure) {
      fail(failure);
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    snapshots.syncFolders();
    restore();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  private void restore() throws IOException {
    getLifeCycle().transition(State.STARTING);
    parts.clear();
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest != null) {
      byte[] state = snapshots.read(latest);
      enqueue(() -> replica.restore(state));
      setLastAppliedTermIndex(latest.getTermIndex());
    }
    getLifeCycle().transition(State.RUNNING);
  }

  /** A cold start then replays little beyond its snapshot, however long the history is. */
  private long bytesWorthASnapshot() {
    return Math.max(MIN_BYTES_BETWEEN_SNAPSHOTS, snapshots.latestBytes() / 2);
  }

  private void beginSnapshot() {
    entriesSinceSnapshot = 0;
    bytesSinceSnapshot = 0;
    TermIndex last = getLastAppliedTermIndex();
    var captured = new CompletableFuture<Supplier<byte[]>>();
    draft = captured.thenCompose(state -> loop.offload(() -> snapshots.write(last, state.get())));
    draft.whenComplete((_, failure) -> fail(failure));
    enqueue(() -> captured.complete(replica.snapshot()));
  }

  /** Runs a task on the loop after all earlier ones, and waits while too many are queued. */
  private void enqueue(Runnable task) {
    try {
      while (!room.tryAcquire(100, TimeUnit.MILLISECONDS)) {
        if (stopped) {
          return;
        }
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      fail(interrupted);
      return;
    }
    loop.execute(() -> {
      room.release();
      try {
        if (!stopped) {
          task.run();
        }
      } catch (RuntimeException | Error failure) {
        fail(failure);
      }
    });
  }

  /** A member that has skipped an entry or lost a write must not go on. */
  void fail(@Nullable Throwable failure) {
    if (failure != null && !stopped) {
      stopped = true;
      onFailure.accept(failure);
    }
  }
}
