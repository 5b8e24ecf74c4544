package io.tallow.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainCallsTest {
  @TempDir Path folder;
  private Path inPackage;

  @BeforeEach
  void rewriteTheSpecimen() throws Exception {
    inPackage = Files.createDirectories(folder.resolve("io/tallow/cli/packaging"));
    Path compiled = Path.of(Specimen.class.getResource("Specimen.class").toURI()).getParent();
    try (var files = Files.newDirectoryStream(compiled, "Specimen*.class")) {
      for (Path file : files) {
        Files.copy(file, inPackage.resolve(file.getFileName()));
      }
    }
    for (Map.Entry<String, byte[]> file : rewrite().entrySet()) {
      Files.write(folder.resolve(file.getKey()), file.getValue());
    }
  }

  @Test
  void thePlainCodeGivesWhatTheJvmsOwnDoes() throws Exception {
    try (var loader = new URLClassLoader(new URL[] {folder.toUri().toURL()}, null)) {
      var plain =
          (Supplier<?>) loader.loadClass(Specimen.class.getName()).getConstructor().newInstance();

      assertThat(plain.get()).isEqualTo(new Specimen().get());
    }
  }

  @Test
  void onlyRareKindsOfCallStayDynamic() throws IOException {
    assertThat(
            classes().stream()
                .flatMap(type -> type.methods().stream())
                .flatMap(method -> method.code().stream())
                .flatMap(code -> code.elementStream())
                .filter(InvokeDynamicInstruction.class::isInstance)
                .map(call -> ((InvokeDynamicInstruction) call).bootstrapMethod().methodName()))
        .containsExactlyInAnyOrder("altMetafactory", "altMetafactory", "typeSwitch");
  }

  @Test
  void aSecondBuildChangesNothing() throws IOException {
    assertThat(rewrite()).isEmpty();
  }

  private Map<String, byte[]> rewrite() throws IOException {
    return PlainCalls.rewrite(Packaging.FORMAT, classes());
  }

  private List<ClassModel> classes() throws IOException {
    List<ClassModel> classes = new ArrayList<>();
    try (var files = Files.newDirectoryStream(inPackage)) {
      for (Path file : files) {
        classes.add(Packaging.FORMAT.parse(file));
      }
    }
    return classes;
  }
}
