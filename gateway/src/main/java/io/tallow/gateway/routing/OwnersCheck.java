package io.tallow.gateway.routing;

import io.tallow.wire.DiskRequest.ConfirmLogs;
import io.tallow.wire.DiskRequest.OpenLeases;
import io.tallow.wire.OpenLog;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One round in which a gateway asks the disks whether the nodes that have answered a scan still own
 * their regions (S13). Many nodes' logs share few disks, so this takes one call for each disk where
 * the nodes would make two each. All replicas are asked, so that one slow disk delays nothing.
 */
final class OwnersCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** An answer that waits for the check. */
  interface Answer {
    OpenLog log();

    /** Runs once. False means only that the round has not confirmed the log. */
    void checked(boolean isConfirmed);
  }

  /** What the replicas of one answer's log have said so far. */
  private static final class Votes {
    final Answer answer;
    int lacking;
    int unheard;

    Votes(Answer answer) {
      this.answer = answer;
      lacking = answer.log().confirmationsNeeded();
      unheard = answer.log().replicas().size();
    }

    long lease() {
      return answer.log().lease();
    }

    void hear(boolean isOpen) {
      if (!isDecided()) {
        unheard--;
        lacking -= isOpen ? 1 : 0;
        if (isDecided()) {
          answer.checked(lacking == 0);
        }
      }
    }

    boolean isDecided() {
      return lacking == 0 || unheard < lacking;
    }
  }

  private OwnersCheck() {}

  /** No answer hears its result inside this call. */
  static void run(Network network, List<Answer> answers) {
    Map<OpenLog.Replica, List<Votes>> byDisk = new LinkedHashMap<>();
    for (Answer answer : answers) {
      Votes votes = new Votes(answer);
      for (OpenLog.Replica replica : answer.log().replicas()) {
        byDisk.computeIfAbsent(replica, _ -> new ArrayList<>()).add(votes);
      }
    }
    byDisk.forEach((disk, logs) -> ask(network, disk, logs));
  }

  private static void ask(Network network, OpenLog.Replica disk, List<Votes> logs) {
    long[] leases = new long[logs.size()];
    Arrays.setAll(leases, i -> logs.get(i).lease());
    network
        .call(disk.address(), new ConfirmLogs(leases, disk.bootId()), TIMEOUT)
        .whenComplete((reply, _) -> logs.forEach(log -> log.hear(names(reply, log.lease()))));
  }

  private static boolean names(@Nullable OpenLeases reply, long lease) {
    for (int i = 0; reply != null && i < reply.leases().length; i++) {
      if (reply.leases()[i] == lease) {
        return true;
      }
    }
    return false;
  }
}
