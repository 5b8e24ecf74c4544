package io.tallow.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.log.EntryFormat;
import io.tallow.disk.node.DiskNode;
import io.tallow.wire.DiskRequest.AppendEntries;
import io.tallow.wire.DiskRequest.AppendStatus;
import io.tallow.wire.DiskRequest.ConfirmOpen;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.Tail;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.netty.FreePorts;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A disk node on real threads and sockets, since the simulator runs both of its loops as one. */
@Timeout(60)
class JournalLoopTest {
  private static final long BOOT = 7;

  private final NettyLoop diskLoop = new NettyLoop("disk");
  private final NettyLoop callerLoop = new NettyLoop("caller");
  private final NodeIdentity disk =
      new NodeIdentity("disk-1", Role.DISK, "host-1", FreePorts.next(), BOOT);
  private final Network caller = transport().network(callerLoop, FreePorts.next());
  private final CompletableFuture<Boolean> syncing = new CompletableFuture<>();
  private final CompletableFuture<Boolean> maySync = new CompletableFuture<>();

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    NettyNetwork network = transport().network(diskLoop, disk.address());
    network.listen(disk.address().host());
    var node =
        new DiskNode(
            new Environment(diskLoop, network, holdingSyncs(Volume.class, new FileVolume(folder))),
            disk,
            new CoordinatorClient(diskLoop, network, List.of(FreePorts.next())),
            DiskSettings.SMALL);
    completedFuture(0).thenComposeAsync(_ -> node.start(), diskLoop).join();
  }

  @AfterEach
  void stop() {
    maySync.complete(true);
    callerLoop.close();
    diskLoop.close();
  }

  @Test
  void aSyncThatHangsHoldsUpAFenceButNoConfirmation() {
    CompletableFuture<AppendStatus> accepted = append(1, 0);
    syncing.join();
    CompletableFuture<AppendStatus> unread = append(1, 1);
    assertThat(call(new ConfirmOpen(1, BOOT)).join()).isEqualTo(AppendStatus.ACCEPTED);

    CompletableFuture<Tail> fence = call(new FenceLog(1, 0));
    assertThat(call(new ConfirmOpen(1, BOOT)).join()).isEqualTo(AppendStatus.FENCED);
    assertThat(fence).isNotDone();
    maySync.complete(true);

    assertThat(accepted.join()).isEqualTo(AppendStatus.ACCEPTED);
    assertThat(unread.join()).isEqualTo(AppendStatus.FENCED);
    assertThat(fence.join().intactEnd()).isEqualTo(1);
  }

  @Test
  void aFenceThatRacesAppendsCountsExactlyThoseThatAreAcknowledged() {
    maySync.complete(true);
    for (long lease = 1; lease <= 100; lease++) {
      append(lease, 0).join();
      List<CompletableFuture<AppendStatus>> appends = new ArrayList<>();
      while (appends.size() < lease) {
        appends.add(append(lease, appends.size() + 1L));
      }
      Tail tail = call(new FenceLog(lease, 0)).join();

      assertThat(tail.intactEnd())
          .isEqualTo(1 + appends.stream().filter(it -> it.join() == AppendStatus.ACCEPTED).count());
    }
  }

  private CompletableFuture<AppendStatus> append(long lease, long entry) {
    byte[] bytes = EntryFormat.encode(lease, entry, List.of(new LogRecord(1, 1, new byte[100])));
    return call(new AppendEntries(lease, BOOT, 0, entry, List.of(bytes), false, false, 0));
  }

  private <R> CompletableFuture<R> call(Request<R> request) {
    return completedFuture(0)
        .thenComposeAsync(
            _ -> caller.call(disk.address(), request, Duration.ofMinutes(1)), callerLoop);
  }

  /** Wraps a volume or one of its files, so that syncs on the journal's loop wait for the test. */
  private <T> T holdingSyncs(Class<T> type, T real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("sync")
                  && Thread.currentThread().getName().startsWith("journal")) {
                syncing.complete(true);
                maySync.join();
              }
              try {
                Object result = method.invoke(real, arguments);
                return result instanceof Volume.File file
                    ? holdingSyncs(Volume.File.class, file)
                    : result;
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            }));
  }

  private static Transport transport() {
    var transport = new Transport(Optional.empty());
    transport.join("one");
    return transport;
  }
}
