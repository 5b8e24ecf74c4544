package io.tallow.coordinator.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/** The snapshot files, in Ratis's layout, with the syncs and checks that Ratis leaves out. */
final class Snapshots extends SimpleStateMachineStorage {
  /** The older one may still be on its way to a follower. */
  private static final SnapshotRetentionPolicy KEEP_TWO =
      new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
          return 2;
        }
      };

  @SuppressWarnings("NullAway.Init") // Ratis calls init first.
  private RaftStorageDirectory folders;

  private volatile long latestBytes;

  /** A snapshot that is synced, and that Ratis does not know of yet. */
  record Draft(TermIndex last, Path file, MD5Hash digest) {}

  @Override
  public void init(RaftStorage storage) throws IOException {
    folders = storage.getStorageDir();
    dropReceived();
    super.init(storage);
  }

  /** Ratis asks for this after every entry. {@link #publish} does it when there is reason to. */
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy unused) {}

  long latestBytes() {
    return latestBytes;
  }

  Draft write(TermIndex last, byte[] state) throws IOException {
    latestBytes = state.length;
    Path file = Files.write(folders.getRoot().toPath().resolve("snapshot.draft"), state);
    FileVolume.sync(file);
    return new Draft(last, file, digest(state));
  }

  /** Returns false if a later snapshot has come from the leader in the meantime. */
  boolean publish(Draft draft) throws IOException {
    SingleFileSnapshotInfo latest = getLatestSnapshot();
    if (latest != null && latest.getIndex() >= draft.last().getIndex()) {
      return false;
    }
    var file = getSnapshotFile(draft.last().getTerm(), draft.last().getIndex());
    MD5FileUtil.saveMD5File(file, draft.digest());
    Files.move(draft.file(), file.toPath(), ATOMIC_MOVE);
    syncFolders();
    var info = new FileInfo(file.toPath(), draft.digest());
    updateLatestSnapshot(new SingleFileSnapshotInfo(info, draft.last()));
    super.cleanupOldSnapshots(KEEP_TWO);
    return true;
  }

  byte[] read(SingleFileSnapshotInfo snapshot) throws IOException {
    FileInfo file = snapshot.getFile();
    byte[] state = Files.readAllBytes(file.getPath());
    if (!digest(state).equals(file.getFileDigest())) {
      throw new IOException("the snapshot " + file.getPath() + " fails its checksum");
    }
    return state;
  }

  void dropReceived() throws IOException {
    FileUtils.deleteFully(folders.getTmpDir());
  }

  /** Syncs a snapshot from the leader, before Ratis deletes the log that it replaces. */
  void syncReceived() throws IOException {
    List<Path> received;
    try (Stream<Path> walk = Files.walk(folders.getTmpDir().toPath())) {
      received = walk.toList();
    }
    for (Path path : received) {
      FileVolume.sync(path);
    }
  }

  void syncFolders() throws IOException {
    FileVolume.sync(folders.getStateMachineDir().toPath());
    FileVolume.sync(folders.getRoot().toPath());
  }

  private static MD5Hash digest(byte[] state) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(state));
  }
}
