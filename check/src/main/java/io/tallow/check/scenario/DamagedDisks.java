package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/**
 * Every copy of everything is damaged, one disk node after another. The data survives only if
 * damage is never served, and is repaired even where nobody reads.
 */
@Command(
    name = "damaged-disks",
    description = "Flips bits in every log and object file of each disk node in turn.")
final class DamagedDisks extends Scenario {
  /** A disk node's first scrub begins 30 s after its start. */
  private static final int SCRUB_SECONDS = 45;

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    return List.of(new Trial("damaged-disks", setup, LoadProfile.USUAL, seed, this::play));
  }

  private Assessment play(Run run) throws IOException {
    var random = new SplittableRandom(seed);
    Testbed testbed = run.testbed();
    run.waitSeconds(15);
    int files = 0;
    for (Node disk : testbed.nodes(Role.DISK)) {
      Active down = run.faults().begin(FaultKind.KILL, disk);
      Path folder = testbed.process(disk).folder();
      files += damage(folder.resolve("log"), random) + damage(folder.resolve("objects"), random);
      down.end();
      run.say("damaged " + disk.name());
      restartStorage(run);
      run.waitSeconds(SCRUB_SECONDS);
      run.awaitHealth();
    }
    restartStorage(run);
    run.expect(files > 0, "no file was damaged");
    String figure = files + " files damaged";
    return (_, _) -> figure;
  }

  /** Storage nodes hold everything in memory, and read the disks only when they must. */
  private static void restartStorage(Run run) throws IOException {
    run.faults().begin(FaultKind.KILL, run.testbed().nodes(Role.STORAGE)).end();
    run.awaitService();
  }

  private static int damage(Path folder, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(folder)) {
      files =
          all.filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .sorted()
              .toList();
    }
    for (Path path : files) {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        // Log files are made ahead of use, so a flip anywhere would mostly hit nothing.
        long position = random.nextLong(Math.min(file.length(), 256 << 10));
        file.seek(position);
        int original = file.read();
        file.seek(position);
        file.write(original ^ (1 << random.nextInt(8)));
      }
    }
    return files.size();
  }
}
