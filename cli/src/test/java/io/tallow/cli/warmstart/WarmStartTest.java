package io.tallow.cli.warmstart;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.client.Parallel;
import io.tallow.client.Programs;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests the tool in warmstart/, on a program that is not Tallow. Where the kernel cannot save or
 * restore, each test shows that the program starts as usual and that the note says why, and then
 * counts as skipped.
 */
@Timeout(300)
class WarmStartTest {
  private static final String WARM = "started from an image";
  private static final String COLD = "started without an image: ";
  private static final String SECRET = "a-secret-of-whoever-made-the-image";
  private static final String UNABLE =
      "(?s).*(this kernel|cannot read /proc|this system cannot restore).*";

  /** It has the separators of LD_PRELOAD and -agentpath. */
  private static final String TOOLS = "a folder:with=signs";

  @TempDir static Path top;
  private static Path jar;
  private static Path image;
  private static Outcome training;

  @TempDir Path own;

  private record Outcome(int status, long pid, String output, String note) {
    Map<String, String> values() {
      Map<String, String> values = new TreeMap<>();
      output
          .lines()
          .map(line -> line.split("=", 2))
          .filter(pair -> pair.length == 2)
          .forEach(pair -> values.put(pair[0], pair[1]));
      return values;
    }

    String value(String name) {
      return Objects.requireNonNull(values().get(name), output);
    }

    void assertWarm() {
      assertThat(status).as(output).isZero();
      assertThat(note).as(output).isEqualTo(WARM);
      assertThat(value("trained")).isEqualTo("true");
    }

    void assertCold(String reason) {
      assertThat(status).as(output).isZero();
      assertThat(note).startsWith(COLD).contains(reason);
      assertThat(output).contains("warmstart: " + note);
      assertThat(value("trained")).isEqualTo("false");
    }
  }

  @BeforeAll
  static void build() throws IOException {
    assumeTrue(
        System.getProperty("os.name").equals("Linux")
            && System.getProperty("os.arch").equals("amd64"),
        "needs Linux on x86-64");
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/cc")), "needs a C compiler");
    Programs.run(List.of("../warmstart/build", top.resolve(TOOLS).toString()));

    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(Attributes.Name.MAIN_CLASS, Sample.class.getName());
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry -> entry.endsWith("test-classes") || entry.contains("netty"))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" ")));
    jar = top.resolve("sample.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    image = top.resolve("image");
    training = save(image, java("-XX:+UseG1GC", "train"));
  }

  @Test
  void processesOfOneImageShareNoIdRandomNumberOrKey() throws IOException {
    requireRestores();
    List<Outcome> all = new CopyOnWriteArrayList<>();
    Parallel.forEach(
        IntStream.range(0, 24).boxed().toList(),
        4,
        i -> all.add(run(image, "note" + i, java("-XX:+UseG1GC", "report"), _ -> {})));

    for (Outcome each : all) {
      each.assertWarm();
      assertThat(each.value("pid")).isEqualTo(String.valueOf(each.pid()));
      assertThat(each.value("forkPage")).isEqualTo("0");
    }
    all.add(training);
    List<String> sources =
        training.values().keySet().stream().filter(name -> name.startsWith("drawn ")).toList();
    assertThat(sources).hasSize(19).contains("drawn OPENSSL TLS key");
    for (String source : sources) {
      assertThat(all.stream().map(each -> each.value(source))).as(source).doesNotHaveDuplicates();
    }
  }

  @Test
  void aProcessHasItsOwnArgumentsVariablesAndTimes() throws IOException {
    requireRestores();
    long before = System.currentTimeMillis();
    Outcome outcome =
        run(
            image,
            "note",
            java("-XX:+UseG1GC", "report", "", "a b"),
            builder -> builder.environment().put("SAMPLE", "a=b"));

    outcome.assertWarm();
    assertThat(outcome.value("arguments"))
        .isEqualTo(HexFormat.of().formatHex("report  a b".getBytes(UTF_8)));
    assertThat(outcome.value("variable")).isEqualTo("a=b");
    assertThat(Long.parseLong(outcome.value("started"))).isGreaterThanOrEqualTo(before);
    assertThat(Long.parseLong(outcome.value("elapsed")) / 1_000_000)
        .isGreaterThanOrEqualTo(before - Files.getLastModifiedTime(image).toMillis());
  }

  /** A boot begins the monotonic clock anew. A namespace can make it seem so. */
  @Test
  void timeGoesOnAndTimersFireAfterAReboot() throws IOException {
    requireRestores();
    long uptime = System.nanoTime() / 1_000_000_000;
    List<String> rebooted = List.of("unshare", "--time", "--fork", "--monotonic=" + (2 - uptime));
    var probe = new ProcessBuilder(new ArrayList<>(rebooted));
    probe.command().add("true");
    assumeTrue(probe.start().onExit().join().exitValue() == 0, "needs a time namespace");

    Outcome outcome =
        run(
            image,
            "note",
            java("-XX:+UseG1GC", "report"),
            builder -> builder.command().addAll(0, rebooted));

    outcome.assertWarm();
    assertThat(Long.parseLong(outcome.value("elapsed"))).isPositive();
  }

  @Test
  void anImageHoldsNoVariableOfItsMakerAndIsClosedToOthers() throws IOException {
    requireRestores();

    assertThat(training.value("variable")).isEqualTo("null");
    assertThat(Files.readString(image, ISO_8859_1).contains(SECRET)).isFalse();
    assertThat(Files.getPosixFilePermissions(image))
        .allMatch(right -> right.name().startsWith("OWNER"));
  }

  @Test
  void aProgramThatLeavesAFileOpenGetsNoImage() throws IOException {
    requireRestores();
    Path data = Files.writeString(own.resolve("data"), "rows");

    Outcome refusal =
        save(own.resolve("image"), java("-XX:+UseG1GC", "leave-open", data.toString()));

    assertThat(refusal.status()).isOne();
    assertThat(refusal.output()).contains("the program has left open " + data.toRealPath());
    assertThat(own).isDirectoryNotContaining("glob:**/image*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseZGC", "-XX:+UseSerialGC"})
  void aRestoredJvmGrowsCollectsAndFreesItsMemory(String collector) throws IOException {
    requireRestores();
    Outcome saved = save(own.resolve("image"), java(collector, "train"));
    assertThat(saved.status()).as(saved.output()).isZero();

    run(own.resolve("image"), "note", java(collector, "churn"), _ -> {}).assertWarm();
  }

  @Test
  void aMissingOrDamagedImageIsPassedOver() throws IOException {
    Path copy = own.resolve("image");
    report(copy).assertCold("there is no image");
    Files.writeString(copy, "");
    report(copy).assertCold("the image is damaged");

    requireRestores();
    Files.write(copy, Files.readAllBytes(image));
    report(copy).assertWarm();
    try (var file = new RandomAccessFile(copy.toFile(), "rw")) {
      for (long at : new long[] {0, 100, file.length() / 2, file.length() - 9, file.length() - 1}) {
        flipBit(file, at);
        report(copy).assertCold("the image is damaged");
        flipBit(file, at);
      }
      file.setLength(file.length() - 4096);
      report(copy).assertCold("the image is damaged");
    }
  }

  @Test
  void anImageIsUsedOnlyWhereAJvmWouldHaveStartedAlike() throws IOException {
    requireRestores();
    List<String> usual = java("-XX:+UseG1GC", "report");

    run(image, "note", java("-XX:+UseSerialGC", "report"), _ -> {}).assertCold("other options");
    run(image, "note", usual, builder -> builder.directory(own.toFile()))
        .assertCold("working folder");
    run(image, "note", usual, builder -> builder.environment().put("JAVA_TOOL_OPTIONS", "-Xss2m"))
        .assertCold("variables");
    // It makes uname give another release.
    Outcome elsewhere =
        run(
            image,
            "note",
            usual,
            builder -> builder.command().addAll(0, List.of("setarch", "--uname-2.6")));
    elsewhere.assertCold("another kernel");
  }

  @Test
  void anImageIsNotUsedOnceAFileInItHasChanged() throws IOException {
    requireRestores();
    Path library = Files.copy(jar, own.resolve("library.jar"));
    List<String> command = java("-XX:+UseG1GC", "leave-open", library.toString());
    assertThat(save(own.resolve("image"), command).status()).isZero();
    assertThat(report(own.resolve("image")).note()).isEqualTo(WARM);

    Files.setLastModifiedTime(library, FileTime.fromMillis(1000));

    report(own.resolve("image")).assertCold("library.jar has changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "bad address"})
  void aCrashFallsBackInTheSameProcessUntilThereIsANewImage(String how) throws IOException {
    requireRestores();
    Path copy = Files.copy(image, own.resolve("image"));

    Outcome crashed =
        run(
            copy,
            "note",
            java("-XX:+UseG1GC", "crash", own.resolve("lock").toString(), how),
            _ -> {});

    crashed.assertCold("crashed");
    assertThat(crashed.output()).contains("warmstart: " + WARM);
    assertThat(crashed.value("pid")).isEqualTo(String.valueOf(crashed.pid()));
    report(copy).assertCold("crashed");
    Files.setLastModifiedTime(own.resolve("note"), FileTime.fromMillis(1000));
    report(copy).assertWarm();
  }

  @Test
  void aStartThatDiedUnnoticedIsFollowedByAnOrdinaryOne() throws IOException {
    requireRestores();
    Files.writeString(own.resolve("note"), "starting from an image\n");

    report(image).assertCold("did not finish");
    report(image).assertWarm();
  }

  private void requireRestores() throws IOException {
    Outcome first = run(image, "first", java("-XX:+UseG1GC", "report"), _ -> {});
    String reason = training.status() == 0 ? first.note() : training.output();
    if (reason.matches(UNABLE)) {
      first.assertCold("");
    }
    assumeFalse(reason.matches(UNABLE), reason);
    assertThat(training.status()).as(training.output()).isZero();
    first.assertWarm();
  }

  private static void flipBit(RandomAccessFile file, long at) throws IOException {
    file.seek(at);
    int old = file.read();
    file.seek(at);
    file.write(old ^ 4);
  }

  private static List<String> java(String collector, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(collector, "-Xmx128m", "-XX:ActiveProcessorCount=2", "-XX:+PerfDisableSharedMem"));
    command.addAll(
        List.of(
            "-XX:-CreateCoredumpOnCrash",
            "--enable-native-access=ALL-UNNAMED",
            "-jar",
            jar.toString()));
    command.addAll(List.of(arguments));
    return command;
  }

  private Outcome report(Path from) throws IOException {
    return run(from, "note", java("-XX:+UseG1GC", "report"), _ -> {});
  }

  private Outcome run(Path from, String name, List<String> java, Consumer<ProcessBuilder> change)
      throws IOException {
    Path note = own.resolve(name);
    Outcome outcome = tool(List.of("run", from.toString(), note.toString()), java, change);
    return new Outcome(
        outcome.status(), outcome.pid(), outcome.output(), Files.readString(note).strip());
  }

  private static Outcome save(Path to, List<String> java) throws IOException {
    return tool(
        List.of("save", to.toString()),
        java,
        builder -> builder.environment().put("SAMPLE", SECRET));
  }

  private static Outcome tool(
      List<String> words, List<String> java, Consumer<ProcessBuilder> change) throws IOException {
    var builder = new ProcessBuilder(top.resolve(TOOLS).resolve("warmstart").toString());
    builder.command().addAll(words);
    builder.command().addAll(java);
    builder.environment().clear();
    change.accept(builder.directory(top.toFile()).redirectErrorStream(true));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.onExit().join().exitValue(), process.pid(), output, "");
  }
}
