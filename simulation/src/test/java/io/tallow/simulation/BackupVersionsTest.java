package io.tallow.simulation;

import static io.tallow.simulation.SqlStage.DATABASE;
import static io.tallow.simulation.SqlStage.days;
import static io.tallow.simulation.SqlStage.tableWithTtl;
import static io.tallow.simulation.SqlStage.viewWithTtl;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.ManifestVersions;
import io.tallow.wire.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster restores a later one's backup only if it can read all of it. */
final class BackupVersionsTest {
  @TempDir Path folder;

  /** Its objects can have small pages, from which 0.5.1 would give wrong answers. */
  @Test
  void versionFiveRefusesABackupOfVersionSix() {
    backUpAt(6);
    assertRefusedAtVersionFive(restore());
    assertRefusedAtVersionFive(
        new Operation.RestoreAll(List.of(DATABASE), folder.toString(), 1, null));
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "5, 6", "6, 6"})
  void aBackupIsRestoredAtItsVersionOrALaterOne(int madeAt, int restoredAt) {
    backUpAt(madeAt);
    Stage other = Stage.heldAtVersion(restoredAt);
    var reader = new TextClient(other.world, other.cluster);

    assertThat(other.run(restore()).failure()).isNull();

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
        .hasToString(madeAt == 5 ? "[[1]]" : "[[1000]]");
    assertThat(other.state().version()).isEqualTo(restoredAt);
  }

  /** Version 6 adds no version of the manifest, so the test makes one up. */
  @Test
  void aBackupThatNeedsALaterVersionIsRefusedBeforeAnyTableIsMade() throws IOException {
    backUpAt(5);
    raiseTheFormatOfTheManifest();
    assertRefusedAtVersionFive(restore());
  }

  /** Only the last table has rows, and so a manifest. */
  private void backUpAt(int version) {
    var source = new SqlStage(Stage.heldAtVersion(version)) {};
    source.run("CREATE TABLE first (id SERIAL PRIMARY KEY, name TEXT UNIQUE)");
    if (version > 5) {
      source.run("ALTER TABLE first ALTER id RESTART WITH 1000");
    }
    source.run(tableWithTtl("1 year"), viewWithTtl("none"), days(1, 60));
    source.awaitUpkeep();
    source.run(days(61, 100));
    assertThat(source.stage.run(new Operation.Backup(DATABASE, folder.toString())).failure())
        .isNull();
  }

  private static void assertRefusedAtVersionFive(Operation restore) {
    Stage older = Stage.heldAtVersion(5);

    long id = older.await(older.start(restore)).id();
    older.until(
        "its end", () -> older.ledger().result(id) != null || older.isAt("restore", "copy"));

    assertThat(older.ledger().result(id)).asString().contains("needs cluster version", "--turn-on");
    assertThat(older.state().catalog().findDatabase("copy")).isNull();
    assertThat(older.state().catalog().findDatabase(DATABASE)).isNull();
    older.settle();
  }

  private Operation restore() {
    return new Operation.Restore("copy", folder.toString(), Operation.Restore.Ttl.KEEP);
  }

  /** Of a region's objects, the manifest has the last name. */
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
