package io.tallow.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every setting in which Tallow departs from Ratis's defaults. */
final class RatisSettings {
  /** The same in every cluster: connections check the cluster's id. */
  static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  static final SizeInBytes LARGEST_APPEND = SizeInBytes.valueOf("16MB");

  /** Ratis draws each wait for a leader, or for votes, from between this and half as much again. */
  static final Duration ELECTION_WAIT = Duration.ofMillis(600);

  private static final Duration NEVER = Duration.ofDays(3650);

  private RatisSettings() {}

  /** The voters that an empty folder assumes. With none, Ratis waits for a leader to add it. */
  static RaftGroup group(RaftConfig config, boolean isVoter) {
    Stream<String> names =
        Stream.concat(
            config.others().stream().map(RaftConfig.Peer::name), Stream.of(config.name()));
    return RaftGroup.valueOf(
        GROUP, isVoter ? names.sorted().map(RatisSettings::peer).toList() : List.of());
  }

  static RaftPeer peer(String name) {
    return RaftPeer.newBuilder().setId(name).build();
  }

  static RaftProperties properties(RaftConfig config) throws IOException {
    var properties = new RaftProperties();
    properties.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisRpcType.class.getName());
    RaftServerConfigKeys.setStorageDir(properties, List.of(config.folder().toFile()));
    // Entries are safe to repeat, so replies need not be remembered.
    RetryCache.setExpiryTime(properties, millis(2_000));
    setElections(properties, config.isAlone());
    setLog(properties, config);
    // Ratis asks after every entry, and Snapshots decides.
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, 1);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    return properties;
  }

  private static void setElections(RaftProperties properties, boolean alone) {
    Rpc.setTimeoutMin(properties, millis(ELECTION_WAIT.toMillis()));
    Rpc.setTimeoutMax(properties, millis(ELECTION_WAIT.toMillis() * 3 / 2));
    Rpc.setFirstElectionTimeoutMin(properties, millis(alone ? 1 : 100));
    Rpc.setFirstElectionTimeoutMax(properties, millis(alone ? 2 : 300));
    Rpc.setSleepTime(properties, millis(50));
    // This is both the pause that makes a leader step down and its wait before it stands again.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(alone ? NEVER.toMillis() : 1_000));
    RaftServerConfigKeys.setCloseThreshold(properties, millis(NEVER.toMillis()));
  }

  /**
   * The short first time-out only serves to begin the first election soon. Ratis would also wait no
   * longer than that for votes, round after round, and a process that has just started is slow.
   */
  static void useUsualTimeouts(RaftProperties properties) {
    raiseFirstWait(properties, ELECTION_WAIT);
  }

  /** It is never lowered, since Ratis could then read a lower bound that is above the upper. */
  static synchronized void raiseFirstWait(RaftProperties properties, Duration least) {
    TimeDuration lower = millis(least.toMillis());
    if (lower.compareTo(Rpc.firstElectionTimeoutMin(properties)) > 0) {
      Rpc.setFirstElectionTimeoutMax(properties, lower.multiply(1.5));
      Rpc.setFirstElectionTimeoutMin(properties, lower);
    }
  }

  /**
   * Ratis reads its usual time-outs only once, but those for a first election each time. It has no
   * setting for which of them apply, so this sets its private flag.
   */
  static void useFirstWait(RaftServer.Division division, boolean applies) {
    ((AtomicBoolean) privateField(division, "firstElectionSinceStartup")).set(applies);
  }

  /**
   * Ends the thread that trims a log's cache. When Ratis closes the log, it waits for that thread
   * under a lock that the thread may be waiting for.
   */
  static void stopEvicting(RaftLog log) {
    ((AwaitToRun) privateField(log, "cacheEviction")).close();
  }

  private static Object privateField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("this release of Ratis has no field " + name, changed);
    }
  }

  private static void setLog(RaftProperties properties, RaftConfig config) throws IOException {
    // These entries double the syncs, and serve an empty-disk check that OldDiskGuard replaces.
    Log.setLogMetadataEnabled(properties, false);
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    Log.Appender.setBufferByteLimit(properties, LARGEST_APPEND);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf("17MB"));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("2MB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeGap(properties, 1);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, Math.min(config.snapshotEntries(), 32));
    // All parts of a large entry wait together.
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
    // A log cut short is an old disk, which S15 covers. Alone, only a torn write may be cut off.
    if (!config.isAlone() || TornTail.isIn(config.folder())) {
      Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
    }
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, MILLISECONDS);
  }
}
