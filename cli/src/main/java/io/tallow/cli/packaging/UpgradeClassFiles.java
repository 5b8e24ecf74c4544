package io.tallow.cli.packaging;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Rewrites picocli's classes from the format of Java 5 to that of Java 8, with the same code. The
 * JVM's start-up cache leaves the older format out, so every command would parse and verify those
 * classes again. See journal/a-lean-start.md.
 */
final class UpgradeClassFiles {
  private static final ClassFileVersion VERSION = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);

  private UpgradeClassFiles() {}

  /** Returns the class files that have changed, by their paths. */
  static Map<String, byte[]> rewrite(ClassFile format, List<ClassModel> classes) {
    ClassTransform newVersion =
        (builder, part) -> builder.with(part instanceof ClassFileVersion ? VERSION : part);
    // A method gets the stack maps that the newer format requires only if it is written anew.
    ClassTransform upgrade =
        newVersion.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
    return classes.stream()
        .filter(old -> old.majorVersion() < VERSION.majorVersion())
        .collect(
            Collectors.toMap(
                old -> old.thisClass().asInternalName() + ".class",
                old -> format.transformClass(old, upgrade)));
  }
}
