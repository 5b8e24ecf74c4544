package io.tallow.check.scenario;

import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.promises.load.Admin;
import java.io.File;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A table that is written once and then left alone, and where its objects lie. */
final class Archive {
  private static final String DATABASE = "archive";
  private static final String REGIONS =
      "SELECT region_id FROM system.regions WHERE table_name = 'past'";
  private static final int ROW_BYTES = 1024;

  /** One file of a disk node. It is another copy once it has been written again. */
  record Copy(Node disk, String region, String name, long modified, long bytes) {
    String object() {
      return region + "/" + name;
    }
  }

  private final Run run;
  private final List<String> regions;

  /** Stores random texts, which do not compress. */
  Archive(Run run, int megabytes, long seed) throws IOException {
    this.run = run;
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE + " WITH (undrop_window = 'none')");
    run.gateways()
        .execute(
            DATABASE,
            "CREATE TABLE past (time TIMESTAMP, farm TEXT, note TEXT, PRIMARY KEY (farm, time)) WITH (regions = 12)");
    var random = new SplittableRandom(seed);
    byte[] note = new byte[ROW_BYTES];
    for (int batch = 0; batch < megabytes; batch++) {
      var lines = new StringBuilder();
      for (int farm = 0; farm < (1 << 20) / ROW_BYTES; farm++) {
        random.nextBytes(note);
        lines.append(
            "past,farm=f%d note=\"%s\" %d\n"
                .formatted(farm, Base64.getEncoder().encodeToString(note), batch));
      }
      run.gateways().untilDecided(client -> client.write(DATABASE, lines.toString())).orThrow();
    }
    run.admin().order(Admin.flush(DATABASE, "past"));
    run.admin().order(Admin.compact(DATABASE, "past"));
    regions = run.admin().texts(REGIONS);
  }

  Set<Copy> copies() {
    Set<Copy> copies = new HashSet<>();
    for (Node disk : run.testbed().nodes(Role.DISK)) {
      for (String region : regions) {
        File folder = run.testbed().process(disk).folder().resolve("objects", region).toFile();
        for (File file : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
          copies.add(new Copy(disk, region, file.getName(), file.lastModified(), file.length()));
        }
      }
    }
    return copies;
  }

  long countCopies(Set<String> objects) {
    return copies().stream().map(Copy::object).filter(objects::contains).count();
  }

  Set<String> objectsOn(Node disk) {
    return objects(copy -> copy.disk().equals(disk));
  }

  /** Those of the regions that are placed on a disk, whether or not it has fetched them. */
  Set<String> objectsMeantFor(Node disk) throws IOException {
    List<String> placed = run.admin().texts(REGIONS + " AND disks LIKE '%" + disk.name() + "%'");
    return objects(copy -> placed.contains(copy.region()));
  }

  void drop() throws IOException {
    run.gateways().execute(DATABASE, "DROP TABLE past");
  }

  private Set<String> objects(Predicate<Copy> wanted) {
    return copies().stream()
        .filter(wanted)
        .map(Copy::object)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
