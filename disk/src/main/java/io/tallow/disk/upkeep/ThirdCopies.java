package io.tallow.disk.upkeep;

import io.tallow.disk.object.ObjectFolders;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a repair from taking the room that writes need. Only an object that two other disks of its
 * region hold may wait for room, since it is as safe as when it was committed (S14).
 */
final class ThirdCopies {
  /** The restart of a peer must not fill this disk. After this long the leader gives one up. */
  private static final Duration LOST_AFTER = Duration.ofSeconds(30);

  /** A disk that takes much is large, and its writers need more time. */
  private static final int BYTES_TAKEN_FOR_ONE_LEFT = 16;

  private static final int MOST_REGIONS_NAMED = 32;

  private final Loop loop;
  private final ObjectFolders folders;
  private final Map<Address, Long> silentSince = new HashMap<>();
  private final Map<Long, Set<ObjectName>> mayWait = new HashMap<>();
  private long takenBytes;

  ThirdCopies(Loop loop, ObjectFolders folders) {
    this.loop = loop;
    this.folders = folders;
  }

  void notePeer(Address peer, boolean answered) {
    if (answered) {
      silentSince.remove(peer);
    } else {
      silentSince.putIfAbsent(peer, loop.nanoTime());
    }
  }

  /** Takes how many of the peers that answered a comparison hold each of a region's objects. */
  void noteHolders(long regionId, Map<ObjectName, Integer> holders, List<Address> silentPeers) {
    long away = silentPeers.stream().filter(this::isBrieflySilent).count();
    Set<ObjectName> names = new HashSet<>(holders.keySet());
    names.removeIf(name -> holders.getOrDefault(name, 0) + away < 2);
    if (!names.isEmpty()) {
      // A damaged copy has its room already.
      folders.names(regionId).forEach(names::remove);
    }
    if (names.isEmpty()) {
      mayWait.remove(regionId);
    } else {
      mayWait.put(regionId, names);
    }
  }

  void requireRoom(long regionId, ObjectName name) {
    if (mayWait.getOrDefault(regionId, Set.of()).contains(name) && !hasRoom()) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the disk's room is left to writes");
    }
  }

  /** Names a few regions, so that the leader can give them to a disk that has room. */
  List<Long> awaitingRoom() {
    return mayWait.isEmpty() || hasRoom()
        ? List.of()
        : mayWait.keySet().stream().limit(MOST_REGIONS_NAMED).toList();
  }

  private boolean hasRoom() {
    return folders.hasRoomToSpare(takenBytes / BYTES_TAKEN_FOR_ONE_LEFT);
  }

  void noteTaken(int bytes) {
    takenBytes += bytes;
  }

  /** Follows a comparison of all regions. */
  void tidy(boolean lacksNothing) {
    mayWait.keySet().retainAll(new HashSet<>(folders.regionIds()));
    if (lacksNothing) {
      takenBytes = 0;
    }
  }

  private boolean isBrieflySilent(Address peer) {
    long now = loop.nanoTime();
    return now - silentSince.getOrDefault(peer, now) < LOST_AFTER.toNanos();
  }
}
