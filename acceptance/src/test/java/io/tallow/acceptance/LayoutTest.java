package io.tallow.acceptance;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tallow.cli.Tallow;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Dependencies point one way, between modules and between packages. */
class LayoutTest {
  private static final Map<String, Set<String>> MAY_USE =
      Map.ofEntries(
          entry("model", Set.of()),
          entry("procedure", Set.of()),
          entry("wire", Set.of("model")),
          entry("disk", Set.of("model", "wire")),
          entry("engine", Set.of("model")),
          entry("sql", Set.of("model")),
          entry("coordinator", Set.of("model", "procedure", "wire", "disk")),
          entry("storage", Set.of("model", "wire", "disk", "engine")),
          entry("influxql", Set.of("model", "sql")),
          entry("gateway", Set.of("model", "wire", "sql", "influxql")),
          entry("client", Set.of("model", "sql")),
          entry("transfer", Set.of("model", "wire", "sql", "gateway", "client")),
          entry("check", Set.of("client")),
          entry("bench", Set.of("model", "wire", "client", "check")),
          entry(
              "cli",
              Set.of(
                  "model",
                  "wire",
                  "disk",
                  "engine",
                  "sql",
                  "coordinator",
                  "storage",
                  "gateway",
                  "client",
                  "transfer",
                  "check",
                  "bench")));

  private static final JavaClasses SOURCE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          // The build generates these in their records' packages, but they belong to wire.layout.
          .withImportOption(file -> !file.contains("$Codec.class"))
          .importPackages("io.tallow");

  static List<String> modules() {
    return MAY_USE.keySet().stream().sorted().toList();
  }

  @Test
  void everyModuleHasItsPlace() {
    assertThat(SOURCE.getPackage("io.tallow").getSubpackages())
        .map(module -> module.getRelativeName())
        .containsExactlyInAnyOrderElementsOf(modules());
  }

  @ParameterizedTest
  @MethodSource("modules")
  void aModuleUsesOnlyThoseBelowIt(String module) {
    String[] forbidden =
        modules().stream()
            .filter(other -> !other.equals(module) && !MAY_USE.get(module).contains(other))
            .map(LayoutTest::allOf)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allOf(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbidden)
        .check(SOURCE);
  }

  @ParameterizedTest
  @MethodSource("modules")
  void packagesFormNoCycle(String module) {
    slices()
        .matching("io.tallow.(**)")
        .should()
        .beFreeOfCycles()
        .check(SOURCE.that(resideInAPackage(allOf(module))));
  }

  @Test
  void onlyTheEntryPointNamesWhatNodesCannotLoad() {
    noClasses()
        .that()
        .resideInAPackage(allOf("cli"))
        .and()
        .doNotBelongToAnyOf(Tallow.class)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(allOf("check"), allOf("bench"), allOf("transfer"))
        .check(SOURCE);
  }

  @Test
  void influxQlCanOnlyRead() {
    noClasses()
        .that()
        .resideInAPackage(allOf("influxql"))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Backend.class, Session.class, SqlEngine.class)
        .check(SOURCE);
  }

  @Test
  void theHarnessSeesAClusterFromOutside() {
    noClasses()
        .that()
        .resideInAPackage(allOf("bench"))
        .and()
        .resideOutsideOfPackage(allOf("bench.coordinator"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(allOf("model"), allOf("wire"))
        .check(SOURCE);
  }

  private static String allOf(String module) {
    return "io.tallow." + module + "..";
  }
}
