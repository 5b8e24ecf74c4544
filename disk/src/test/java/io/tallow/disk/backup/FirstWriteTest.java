package io.tallow.disk.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writers take their steps in a seeded order, on a store that ignores every condition. */
@Timeout(120)
class FirstWriteTest {
  @Test
  void aFileNeverChangesHoweverItsWritersAreHeldUp() {
    for (int seed = 0; seed < 1000; seed++) {
      var random = new Random(seed);
      Map<String, byte[]> files = new TreeMap<>();
      List<Writer> writers = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        writers.add(new Writer(files, "writer " + i));
      }
      byte[] first = null;
      while (!writers.isEmpty()) {
        Writer writer = writers.get(random.nextInt(writers.size()));
        for (int steps = 1 + random.nextInt(1 + seed % 8); steps > 0 && !writer.isDone; steps--) {
          writer.step();
          first = first == null ? files.get("header") : first;
          assertThat(files.get("header")).as("seed %d", seed).isEqualTo(first);
        }
        if (writer.isDone) {
          assertThat(first).as("seed %d", seed).isNotNull();
          writers.remove(writer);
        }
      }
      assertThat(files).containsOnlyKeys("header");
    }
  }

  private static final class Writer implements Store {
    private final Map<String, byte[]> files;
    private final Semaphore turn = new Semaphore(0);
    private final Semaphore rest = new Semaphore(0);
    volatile boolean isDone;

    Writer(Map<String, byte[]> files, String proposal) {
      this.files = files;
      Thread.startVirtualThread(() -> {
        try {
          writeIfAbsent("header", proposal.getBytes(UTF_8));
        } catch (IOException failure) {
          throw new AssertionError(failure);
        } finally {
          isDone = true;
          rest.release();
        }
      });
      rest.acquireUninterruptibly();
    }

    void step() {
      turn.release();
      rest.acquireUninterruptibly();
    }

    private Map<String, byte[]> inTurn() {
      rest.release();
      turn.acquireUninterruptibly();
      return files;
    }

    @Override
    public List<String> list(String folder) {
      return List.copyOf(inTurn().keySet());
    }

    @Override
    public byte[] read(String file, int offset, int length, Parcel through) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] read(String file, Parcel through) throws IOException {
      byte[] bytes = inTurn().get(file);
      if (bytes == null) {
        throw new NoSuchFileException(file);
      }
      return bytes;
    }

    @Override
    public void write(String file, Parcel contents) {
      inTurn().put(file, contents.loaded());
    }

    @Override
    public void writeAgreed(String file, byte[] bytes) {
      inTurn().put(file, bytes);
    }

    @Override
    public void deleteFile(String file) {
      inTurn().remove(file);
    }

    @Override
    public void create() {}

    @Override
    public void keepPrivate() {}

    @Override
    public boolean isEmptyFile(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFolder(String folder) {
      throw new UnsupportedOperationException();
    }
  }
}
