import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Rewrites picocli's jar from the class-file format of Java 5 to that of Java 8, with the same
 * code. The JVM's start-up cache leaves the older format out, so every node and command would parse
 * and verify those classes again. See journal/a-lean-start.md.
 */
final class UpgradeClassFiles {
  private static final ClassFileVersion VERSION = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);

  private UpgradeClassFiles() {}

  /** Takes the folder of libraries. */
  public static void main(String[] arguments) throws IOException {
    try (var jars = Files.newDirectoryStream(Path.of(arguments[0]), "picocli-*.jar")) {
      for (Path jar : jars) {
        upgrade(jar);
      }
    }
  }

  private static void upgrade(Path jar) throws IOException {
    try (var contents = FileSystems.newFileSystem(jar);
        var classes = new URLClassLoader(new URL[] {jar.toUri().toURL()});
        var files = Files.walk(contents.getPath("picocli"))) {
      ClassFile format =
          ClassFile.of(
              ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofResourceParsing(classes)));
      ClassTransform newVersion =
          (builder, part) -> builder.with(part instanceof ClassFileVersion ? VERSION : part);
      // A method gets the stack maps that the newer format requires only if it is written anew.
      ClassTransform upgrade =
          newVersion.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        ClassModel old = format.parse(file);
        if (old.majorVersion() < VERSION.majorVersion()) {
          Files.write(file, format.transformClass(old, upgrade));
        }
      }
    }
  }
}
