package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ProgressTest {
  @Test
  void eachPassOverAFileCountsFromNothing(@TempDir Path folder) throws IOException {
    Path path = Files.writeString(folder.resolve("a.csv"), "time,v\n2027-01-01T00:00:00Z,1\n");
    var options = CommandLine.populateCommand(new CsvOptions());
    var shown = new StringWriter();
    var progress = new Progress(new PrintWriter(shown), Duration.ZERO);
    CsvHeader header = CsvHeader.find(new SourceFile(path, UTF_8), options, Optional.empty());
    CsvRows rows = new CsvSurvey(header, options, progress).run("t", Optional.empty());

    new MergeCheck(rows, progress).run(false);
    new MergeCheck(rows, progress).run(false);

    assertThat(shown.toString().lines().filter(line -> line.startsWith("checking")))
        .containsExactly("checking: 1 rows, 100%", "checking: 1 rows, 100%");
  }
}
