package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.ManifestVersions;
import io.tallow.wire.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster restores a later one's backup only if it can read all of it. */
final class BackupVersionsTest extends SqlStage {
  @TempDir Path folder;

  /** Only the last table has rows, and so a manifest. */
  @BeforeEach
  void backUpAtTheNewestVersion() {
    run(
        "CREATE TABLE first (id SERIAL PRIMARY KEY, name TEXT UNIQUE)",
        "ALTER TABLE first ALTER id RESTART WITH 1000",
        tableWithTtl("1 year"),
        viewWithTtl("none"),
        days(1, 60));
    awaitUpkeep();
    run(days(61, 100));
    assertThat(stage.run(new Operation.Backup(DATABASE, folder.toString())).failure()).isNull();
  }

  @Test
  void versionFiveRestoresABackupOfVersionSix() {
    Stage older = Stage.heldAtVersion(5);
    var reader = new TextClient(older.world, older.cluster);

    assertThat(older.run(restore()).failure()).isNull();

    for (String table : new String[] {"t", "v"}) {
      assertThat(
              reader.decide("copy", "SELECT count(*), sum(n)::bigint FROM " + table).rows().rows())
          .hasToString("[[100, 5050]]");
    }
    assertThat(
            reader
                .decide("copy", "INSERT INTO first (name) VALUES ('a') RETURNING id")
                .rows()
                .rows())
        .hasToString("[[1000]]");
    assertThat(older.state().version()).isEqualTo(5);
  }

  /** Version 6 adds no format that version 5 lacks, so the test makes one up. */
  @Test
  void aBackupThatNeedsALaterVersionIsRefusedBeforeAnyTableIsMade() throws IOException {
    raiseTheFormatOfTheManifest();
    Stage older = Stage.heldAtVersion(5);

    long id = older.await(older.start(restore())).id();
    older.until(
        "its end", () -> older.ledger().result(id) != null || older.isAt("restore", "copy"));

    assertThat(older.ledger().result(id)).asString().contains("needs cluster version", "--turn-on");
    assertThat(older.state().catalog().findDatabase("copy")).isNull();
    older.settle();
  }

  private Operation restore() {
    return new Operation.Restore("copy", folder.toString(), Operation.Restore.Ttl.KEEP);
  }

  /** Of the objects that a checkpoint makes, the manifest has the last name. */
  private void raiseTheFormatOfTheManifest() throws IOException {
    Path manifest;
    try (Stream<Path> files = Files.walk(folder.resolve("data/regions"))) {
      manifest =
          files
              .filter(Files::isRegularFile)
              .max(Comparator.comparingLong(BackupVersionsTest::sequenceOf))
              .orElseThrow();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest));
    bytes.put(0, (byte) (ManifestVersions.VERSION_WITH_SECTIONS + 1));
    var checksum = new CRC32C();
    int length = bytes.capacity() - Integer.BYTES;
    checksum.update(bytes.array(), 0, length);
    Files.write(manifest, bytes.putInt(length, (int) checksum.getValue()).array());
  }

  private static long sequenceOf(Path object) {
    String name = object.getFileName().toString();
    return Long.parseLong(name.substring(name.indexOf('-') + 1));
  }
}
