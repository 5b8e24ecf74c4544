package io.tallow.coordinator.procedures;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.Tagged;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins what nodes store and send. docs/internals/formats.md says how to change it. */
class TagListingTest {
  private static final Path LISTING = Path.of("src/test/resources/tags.txt");

  @Test
  void theCodeHasExactlyTheListedTags() throws IOException {
    var present = TagListing.ofThisBuild();
    Files.write(Path.of("target/tags.txt"), present);
    List<String> listed = Files.readAllLines(LISTING);

    assertThat(listed.stream().filter(line -> !present.contains(line)))
        .as("tags that other releases store or send")
        .isEmpty();
    assertThat(present.stream().filter(line -> !listed.contains(line)))
        .as("new tags, which need @Since and a line in the listing")
        .isEmpty();
  }

  @Test
  void everyStepOfAProcedureHasATag() {
    var steps = StepTags.all().values();
    assertThat(
            steps.stream()
                .flatMap(step -> Tagged.casesOf(step.getNestHost()))
                .filter(Task.class::isAssignableFrom))
        .isSubsetOf(steps);
  }
}
