package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.client.Ports;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FullDiskStartTest {
  /** Starts a coordinator on a small disk of its own, fills that, and starts it again. */
  private static final String SCRIPT =
      """
      disk=$1 port=$2 tallow=$3
      mount -t tmpfs -o size=64m none "$disk" || exit 1
      start() {
        TALLOW_JAVA_OPTIONS=-Xmx256m "$tallow" server --role coordinator --dir "$disk/node" \\
          --port "$port" --coordinators "127.0.0.1:$port" --copies 1 &
        for _ in $(seq 90); do
          if curl -sf "http://127.0.0.1:$port/ready"; then echo "ready $1"; break; fi
          kill -0 $! || break
          sleep 1
        done
        kill -9 $!
        wait
      }
      start "with room"
      cat /dev/zero >"$disk/filler"
      start "when full"
      """;

  /** The same for a whole host, whose supervisor must live on, or its service ends the nodes. */
  private static final String HOST_SCRIPT =
      """
      disk=$1 port=$2 tallow=$3
      mount -t tmpfs -o size=600m none "$disk" || exit 1
      start() {
        "$tallow" host --dir "$disk" --address 127.0.0.1 --port "$port" --memory 3g \\
          --coordinators "127.0.0.1:$((port + 5))" --copies 1 --storage 1 &
        for _ in $(seq 90); do
          sleep 1
          kill -0 $! || break
          if curl -sf "http://127.0.0.1:$port/health"; then echo "ready $1"; break; fi
        done
        kill $!
        wait
        "$tallow" cluster down --dir "$disk"
      }
      start "with room"
      cat /dev/zero >"$disk/filler"
      start "when full"
      """;

  /** The second restart is of a process that is on no record. */
  private static final String RESTART_SCRIPT =
      """
      disk=$1 port=$2 tallow=$3
      mount -t tmpfs -o size=600m none "$disk" || exit 1
      "$tallow" host --dir "$disk" --address 127.0.0.1 --port "$port" --memory 3g \\
        --coordinators "127.0.0.1:$((port + 5))" --copies 1 --storage 1 --host h &
      for _ in $(seq 90); do
        sleep 1
        if curl -sf "http://127.0.0.1:$port/health"; then echo "ready with room"; break; fi
      done
      cat /dev/zero >"$disk/filler"
      gateway() { pgrep -f -- "--dir=$disk/nodes/h-gateway-1 "; }
      restart() {
        old=$(gateway) && "$tallow" cluster restart --dir "$disk" h-gateway-1 &&
          new=$(gateway) && [ "$new" != "$old" ]
      }
      restart && restart && echo "ready when full"
      kill $!
      wait
      "$tallow" cluster down --dir "$disk"
      """;

  /** Its disk node is never ready, but only a running cluster can drop tables. */
  private static final String UP_SCRIPT =
      """
      disk=$1 port=$2 tallow=$3
      mount -t tmpfs -o size=600m none "$disk" || exit 1
      "$tallow" cluster up --dir "$disk/c" --port "$port" --memory 3g \\
        --coordinators 1 --disk 1 --storage 1 && echo "ready with room"
      "$tallow" sql --url "http://127.0.0.1:$port" "CREATE DATABASE north"
      "$tallow" cluster down --dir "$disk/c"
      cat /dev/zero >"$disk/filler"
      truncate -s -100M "$disk/filler"
      "$tallow" cluster up --dir "$disk/c" 2>&1 | grep "the disk of disk-1 is full" &&
        "$tallow" sql --url "http://127.0.0.1:$port" "DROP DATABASE north" && echo "ready when full"
      "$tallow" cluster down --dir "$disk/c"
      """;

  /** The second storage node is on no record, so nothing could stop it later. */
  private static final String UNRECORDED_UP_SCRIPT =
      """
      disk=$1 port=$2 tallow=$3
      mount -t tmpfs -o size=600m none "$disk" || exit 1
      "$tallow" cluster up --dir "$disk/c" --port "$port" --memory 3g \\
        --coordinators 1 --disk 1 --storage 1 && echo "ready with room"
      "$tallow" cluster down --dir "$disk/c"
      cat /dev/zero >"$disk/filler"
      said=$("$tallow" cluster up --dir "$disk/c" --storage 2 2>&1)
      added=$(pgrep -f -- "--dir=$disk/c/nodes/storage-2 ") && kill -9 $added
      echo "$said" | grep "cannot write cluster.json.*no node was added.*left running.*gateway-1" &&
        [ -z "$added" ] && pgrep -f -- "--dir=$disk/c/nodes/gateway-1 " && echo "ready when full"
      "$tallow" cluster down --dir "$disk/c"
      """;

  @Test
  void aLocalClusterWithNoByteFreeSaysWhichNodesRun(@TempDir Path disk) throws Exception {
    assertStartsWhenFull(UNRECORDED_UP_SCRIPT, disk);
  }

  @Test
  @Timeout(600)
  void aLocalClusterIsLeftRunningOnAFullDisk(@TempDir Path disk) throws Exception {
    assertStartsWhenFull(UP_SCRIPT, disk);
  }

  @Test
  void aNodeUnderAHostIsRestartedWithNoByteFree(@TempDir Path disk) throws Exception {
    assertStartsWhenFull(RESTART_SCRIPT, disk);
  }

  @Test
  void aCoordinatorStartsWithNoByteFree(@TempDir Path disk) throws Exception {
    assertStartsWhenFull(SCRIPT, disk);
  }

  @Test
  void aHostStartsWithNoByteFree(@TempDir Path disk) throws Exception {
    assertStartsWhenFull(HOST_SCRIPT, disk);
  }

  private static void assertStartsWhenFull(String script, Path disk) throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "unshare -rm true").start().waitFor() == 0,
        "a small disk needs unshare");
    String port = Integer.toString(Ports.freeRange(16));
    var command = new ArrayList<>(List.of("unshare", "-rm", "bash", "-c", script, "bash"));
    command.addAll(List.of(disk.toString(), port));
    command.addAll(Programs.tallow(List.of()));

    String output = Programs.run(command);

    if (!output.contains("ready with room")) {
      throw new IOException(output);
    }
    assertThat(output).contains("ready when full");
  }
}
