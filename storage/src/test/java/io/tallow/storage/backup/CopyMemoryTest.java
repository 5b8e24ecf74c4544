package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.backup.Parcel;
import io.tallow.engine.Engine;
import io.tallow.storage.config.HeapShare;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyMemoryTest {
  private static final byte[] OBJECT = new byte[Engine.MOST_OBJECT_BYTES];
  private static final long CAPACITY = HeapShare.BACKUPS.of(HeapShare.LEAST_HEAP);
  private static final CompletableFuture<Done> DONE = completedFuture(Done.DONE);

  private final World world = new World(1);
  private final Loop loop = world.machine("storage").boot().loop();
  private final List<Parcel> inUse = new ArrayList<>();
  private long charged;
  private final CopyMemory memory = new CopyMemory(loop, CAPACITY, bytes -> charged += bytes);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foldersThatHangLeaveTheRoomToOthersAndGoOnLater(boolean reads) {
    var back = new CompletableFuture<Done>();
    List<CompletableFuture<Done>> hung = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      hung.add(copy(reads, "hung-" + i % 4, () -> back));
    }
    world.runFor(Duration.ofSeconds(10));

    var sound = copy(reads, "sound", () -> DONE);
    world.runFor(Duration.ofSeconds(2));
    assertThat(sound).isCompleted();
    assertThat(hung).noneMatch(CompletableFuture::isDone);

    back.complete(Done.DONE);
    world.runFor(Duration.ofSeconds(1));
    assertThat(hung).allSatisfy(copy -> assertThat(copy).isCompleted());
    assertThat(charged).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSlowFoldersBothEnd(boolean reads) {
    Delay slow = () -> loop.sleep(Duration.ofMinutes(1));
    var both = CompletableFuture.allOf(copy(reads, "one", slow), copy(reads, "two", slow));
    world.runFor(Duration.ofMinutes(10));
    assertThat(both).isCompleted();
  }

  @Test
  void aSlowFolderHoldsUpOthersNoLongerAfterManyRecalls() {
    Duration crawl = Duration.ofMinutes(1);
    var slow = copy(false, "slow", () -> loop.sleep(crawl));
    for (int backup = 0; backup < 40; backup++) {
      var sound = copy(false, "sound", () -> DONE);
      world.runFor(Duration.ofSeconds(2));
      assertThat(sound).as("backup %d", backup).isCompleted();
      world.runFor(crawl.minusMillis(1990));
    }
    world.runFor(crawl);
    assertThat(slow).isCompleted();
  }

  @Test
  void aSlowFolderOnItsOwnDoesNothingTwice() {
    Delay slow = () -> loop.sleep(Duration.ofMinutes(1));
    var first = copy(true, "one", slow);
    var both = CompletableFuture.allOf(first, copy(true, "one", slow));
    world.runFor(Duration.ofSeconds(121));
    assertThat(both).isCompleted();
  }

  @Test
  void theErrorOfAFolderThatHungIsReported() {
    var timeOut = new CompletableFuture<Done>();
    List<CompletableFuture<Done>> tries = new ArrayList<>(List.of(timeOut, DONE));
    var hung = copy(true, "hung", tries::removeFirst);
    world.await(copy(true, "sound", () -> DONE));

    timeOut.completeExceptionally(new IOException("no answer"));
    world.runFor(Duration.ofSeconds(1));
    assertThat(hung).isCompletedExceptionally();
  }

  private interface Delay {
    CompletableFuture<?> begin();
  }

  private CompletableFuture<Done> copy(boolean reads, String folder, Delay delay) {
    Function<Parcel, CompletableFuture<Done>> work =
        parcel -> {
          inUse.add(parcel);
          assertThat(inUse).filteredOn(each -> !each.isRecalled()).hasSize(1);
          return delay
              .begin()
              .whenComplete((_, _) -> inUse.remove(parcel))
              .thenApply(_ -> {
                parcel.checkNotRecalled();
                return Done.DONE;
              });
        };
    return reads
        ? memory.fromFolder(folder, 0, work.andThen(read -> read.thenApply(_ -> OBJECT)), _ -> DONE)
        : memory.toFolder(folder, () -> completedFuture(OBJECT), work);
  }
}
