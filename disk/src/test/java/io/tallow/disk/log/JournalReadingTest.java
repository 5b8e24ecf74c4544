package io.tallow.disk.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.LogRecord;
import io.tallow.disk.io.FileBytes;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import io.tallow.wire.simulated.SimulatedVolume;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JournalReadingTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedVolume volume = new SimulatedVolume();
  private int end;

  /** The search takes four bytes a step, and 256 KB a read. */
  @Test
  void theFrameAfterADamagedOneIsFoundAtAnyDistance() throws IOException {
    int[] sizes =
        IntStream.concat(IntStream.range(0, 8), IntStream.range((256 << 10) - 128, 256 << 10))
            .toArray();
    for (int size : sizes) {
      JournalFile file = newFile();
      append(file, 1, 0, List.of(record(1, size)));
      append(file, 1, 1, List.of(record(1, 10)));
      volume.flipBit(file.path(), FileHeader.BYTES);

      List<Long> found = new ArrayList<>();
      JournalScan.scan(
          file,
          new JournalScan.Findings() {
            @Override
            public void intact(Directory directory, Location location) {
              found.add(directory.entry());
            }

            @Override
            public void existed(long lease, long entry) {}
          });

      assertThat(found).as("after %d bytes", size).containsExactly(0L, 1L);
    }
  }

  @Test
  void oneReaderKeepsApartTheEntriesOfTwoLogsThatHaveOneNumber() throws IOException {
    for (int size : new int[] {10, 900, 5000, 20_000}) {
      JournalFile file = newFile();
      List<LogRecord> first = List.of(record(1, size), record(2, size));
      List<LogRecord> second = List.of(record(1, size), record(2, size));
      Location ofFirst = append(file, 1, 0, first);
      Location ofSecond = append(file, 2, 0, second);
      // Long enough to overwrite both records, if the reader kept them in its buffer.
      Location ofLone = append(file, 1, 1, List.of(record(1, 3 * size + 100)));
      var reader = new RecordReader(LongSet.of(1, 2));

      assertThat(reader.payloads(1, 0, ofFirst, 1, 1)).containsExactly(first.get(0).payload());
      assertThat(reader.payloads(1, 1, ofLone, 1, 1)).hasSize(1);
      assertThat(reader.payloads(1, 0, ofFirst, 2, 1)).containsExactly(first.get(1).payload());
      assertThat(reader.payloads(2, 0, ofSecond, 2, 1)).containsExactly(second.get(1).payload());
    }
  }

  private JournalFile newFile() throws IOException {
    var file = new JournalFile(1, random.nextLong(), null);
    file.create(volume);
    end = FileHeader.BYTES;
    return file;
  }

  private LogRecord record(long regionId, int size) {
    byte[] payload = new byte[size];
    random.nextBytes(payload);
    return new LogRecord(regionId, 1, payload);
  }

  private Location append(JournalFile file, long lease, long entry, List<LogRecord> records)
      throws IOException {
    byte[] bytes = EntryFormat.encode(lease, entry, records);
    var frame = new Frame(end, bytes.length, end, lease, entry);
    FileBytes.write(file.handle(), frame.position(), file.encode(frame));
    FileBytes.write(file.handle(), frame.entryPosition(), bytes);
    end = frame.end();
    return new Location(file, frame.entryPosition(), bytes.length);
  }
}
