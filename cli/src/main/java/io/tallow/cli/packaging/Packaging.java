package io.tallow.cli.packaging;

import io.tallow.cli.server.NativeLibraries;
import io.tallow.cli.server.QuickOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The last step of the build. It rewrites the nodes' jars, and changes nothing a second time. */
public final class Packaging {
  static final ClassFile FORMAT =
      ClassFile.of(
          ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(Packaging.class.getClassLoader())
                  .cached(ConcurrentHashMap::new)));

  private static final Pattern OF_STORAGE_NODES =
      Pattern.compile("tallow-(model|wire|disk|engine|storage)-");

  private Packaging() {}

  /** Takes the folder of {@code tallow.jar}. */
  public static void main(String[] arguments) throws IOException {
    Path jar = Path.of(arguments[0], "tallow.jar");
    Path libraries = jar.resolveSibling("lib");
    for (Path picocli : jars(libraries, "picocli-*.jar")) {
      rewrite(picocli, UpgradeClassFiles::rewrite);
    }
    for (Path caffeine : jars(libraries, "caffeine-*.jar")) {
      rewrite(caffeine, OwnLoggers::rewrite);
    }
    for (Path ratis : jars(libraries, "ratis-server-[0-9]*.jar")) {
      rewrite(ratis, NoRatisBean::rewrite);
    }
    List<Path> own = jars(libraries, "tallow-*.jar");
    own.add(jar);
    own.parallelStream().forEach(each -> rewrite(each, PlainCalls::rewrite));
    try (var contents = FileSystems.newFileSystem(jar)) {
      Path fields = contents.getPath(QuickOptions.GENERATED.replace('.', '/') + ".class");
      writeIfChanged(fields, OptionFields.generate(FORMAT));
      orderClassPath(contents.getPath(JarFile.MANIFEST_NAME));
    }
    unpackNativeCode(libraries);
  }

  /** A class that the start-up cache lacks is searched for by opening the jars in this order. */
  private static void orderClassPath(Path file) throws IOException {
    var manifest = new Manifest(new ByteArrayInputStream(Files.readAllBytes(file)));
    Attributes main = manifest.getMainAttributes();
    main.put(
        Attributes.Name.CLASS_PATH,
        Stream.of(main.getValue(Attributes.Name.CLASS_PATH).split(" ", -1))
            .sorted(Comparator.comparing(jar -> !OF_STORAGE_NODES.matcher(jar).find()))
            .collect(Collectors.joining(" ")));
    var ordered = new ByteArrayOutputStream();
    manifest.write(ordered);
    writeIfChanged(file, ordered.toByteArray());
  }

  /** Each node would otherwise inflate a copy of its own, and search every jar for it. */
  private static void unpackNativeCode(Path libraries) throws IOException {
    Path folder = Files.createDirectories(NativeLibraries.unpackedIn(libraries));
    for (Path jar : jars(libraries, "{netty-*-linux-x86_64,zstd-jni-*}.jar")) {
      try (var contents = FileSystems.newFileSystem(jar);
          var files = Files.walk(contents.getPath("/"))) {
        for (Path file : files.filter(each -> each.toString().endsWith(".so")).toList()) {
          if (file.startsWith("/META-INF/native")) {
            writeProgram(folder.resolve(file.getFileName().toString()), Files.readAllBytes(file));
          } else if (file.startsWith("/linux/amd64")) {
            writeProgram(folder.resolve(NativeLibraries.ZSTD), Files.readAllBytes(file));
          }
        }
      }
    }
  }

  private static void writeProgram(Path file, byte[] content) throws IOException {
    writeIfChanged(file, content);
    file.toFile().setExecutable(true, false);
  }

  /** Running nodes may have the old file mapped, so it is not overwritten in place. */
  private static void writeIfChanged(Path file, byte[] content) throws IOException {
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
      Files.deleteIfExists(file);
      Files.write(file, content);
    }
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
