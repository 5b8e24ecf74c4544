package io.tallow.cli.packaging;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/** The last step of the build. It rewrites the nodes' jars, and changes nothing a second time. */
public final class Packaging {
  static final ClassFile FORMAT =
      ClassFile.of(
          ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(Packaging.class.getClassLoader())
                  .cached(ConcurrentHashMap::new)));

  private Packaging() {}

  /** Takes the folder of {@code tallow.jar}. */
  public static void main(String[] arguments) throws IOException {
    Path jar = Path.of(arguments[0], "tallow.jar");
    Path libraries = jar.resolveSibling("lib");
    for (Path picocli : jars(libraries, "picocli-*.jar")) {
      rewrite(picocli, UpgradeClassFiles::rewrite);
    }
    List<Path> own = jars(libraries, "tallow-*.jar");
    own.add(jar);
    own.parallelStream().forEach(each -> rewrite(each, PlainCalls::rewrite));
  }

  private static List<Path> jars(Path folder, String pattern) throws IOException {
    List<Path> jars = new ArrayList<>();
    try (var found = Files.newDirectoryStream(folder, pattern)) {
      found.forEach(jars::add);
    }
    return jars;
  }

  private static void rewrite(
      Path jar, BiFunction<ClassFile, List<ClassModel>, Map<String, byte[]>> change) {
    try (var contents = FileSystems.newFileSystem(jar);
        var files = Files.walk(contents.getPath("/"))) {
      List<ClassModel> classes = new ArrayList<>();
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        classes.add(FORMAT.parse(file));
      }
      for (var changed : change.apply(FORMAT, classes).entrySet()) {
        Files.write(contents.getPath(changed.getKey()), changed.getValue());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
