package io.tallow.cli.packaging;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps Ratis from registering its server with JMX, for which it has no setting. That starts the
 * JVM's own beans, which parse the flight recorder's settings while the cluster waits for a leader.
 */
final class NoRatisBean {
  private static final String ADAPTER = "org/apache/ratis/server/impl/RaftServerJmxAdapter";

  private NoRatisBean() {}

  /** Returns the class files that have changed, by their paths. */
  static Map<String, byte[]> rewrite(ClassFile format, List<ClassModel> classes) {
    ClassTransform leaveOut =
        (type, part) -> {
          if (part instanceof MethodModel method && registers(method)) {
            type.withMethodBody(
                method.methodName(),
                method.methodType(),
                method.flags().flagsMask(),
                code -> code.iconst_0().ireturn());
          } else {
            type.with(part);
          }
        };
    return classes.stream()
        .filter(type -> type.thisClass().name().equalsString(ADAPTER))
        .filter(type -> type.methods().stream().anyMatch(NoRatisBean::registers))
        .collect(
            Collectors.toMap(
                _ -> ADAPTER + ".class", type -> format.transformClass(type, leaveOut)));
  }

  private static boolean registers(MethodModel method) {
    return method.methodName().equalsString("registerMBean")
        && method.methodType().equalsString("()Z")
        && method
            .code()
            .orElseThrow()
            .elementStream()
            .anyMatch(InvokeInstruction.class::isInstance);
  }
}
