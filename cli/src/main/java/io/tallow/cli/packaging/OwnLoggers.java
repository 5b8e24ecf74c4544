package io.tallow.cli.packaging;

import io.tallow.cli.common.LibraryLogger;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Has a library take its loggers from {@link LibraryLogger}. */
final class OwnLoggers {
  private static final String METHOD = "getLogger";

  private OwnLoggers() {}

  /** Returns the class files that have changed, by their paths. */
  static Map<String, byte[]> rewrite(ClassFile format, List<ClassModel> classes) {
    ClassTransform redirect =
        ClassTransform.transformingMethodBodies((code, element) -> {
          if (element instanceof InvokeInstruction call && asksTheSystem(call.method())) {
            ClassDesc own = ClassDesc.of(LibraryLogger.class.getName());
            code.invokestatic(own, METHOD, call.typeSymbol());
          } else {
            code.with(element);
          }
        });
    // A new pool of constants leaves out the old call, by which the next build would find it again.
    ClassFile anew = format.withOptions(ClassFile.ConstantPoolSharingOption.NEW_POOL);
    return classes.stream()
        .filter(OwnLoggers::takesLoggers)
        .collect(
            Collectors.toMap(
                type -> type.thisClass().asInternalName() + ".class",
                type -> anew.transformClass(type, redirect)));
  }

  private static boolean takesLoggers(ClassModel type) {
    for (var constant : type.constantPool()) {
      if (asksTheSystem(constant)) {
        return true;
      }
    }
    return false;
  }

  private static boolean asksTheSystem(Object constant) {
    return constant instanceof MethodRefEntry method
        && method.owner().name().equalsString("java/lang/System")
        && method.name().equalsString(METHOD);
  }
}
