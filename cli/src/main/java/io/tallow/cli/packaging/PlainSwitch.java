package io.tallow.cli.packaging;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.util.List;

/** Writes the method that finds the case of a switch over types. */
final class PlainSwitch {
  private static final int VALUE = 0;

  /** The cases before this one have been tried, and a guard has refused the last of them. */
  private static final int FIRST_CASE = 1;

  private PlainSwitch() {}

  /** Whether every case is a class. Constants among them are rare. */
  static boolean fits(InvokeDynamicInstruction call) {
    return !call.typeSymbol().parameterType(0).isPrimitive()
        && call.bootstrapArgs().stream()
            .allMatch(label -> label instanceof ClassDesc type && !type.isPrimitive());
  }

  /** The method returns -1 for null, and the number of cases if none matches. */
  static void choose(CodeBuilder code, InvokeDynamicInstruction call) {
    List<ConstantDesc> cases = call.bootstrapArgs();
    Label present = code.newLabel();
    code.aload(VALUE).ifnonnull(present).iconst_m1().ireturn().labelBinding(present);
    for (int i = 0; i < cases.size(); i++) {
      Label next = code.newLabel();
      code.aload(VALUE).instanceOf((ClassDesc) cases.get(i)).ifeq(next);
      code.iload(FIRST_CASE).loadConstant(i).if_icmpgt(next);
      code.loadConstant(i).ireturn().labelBinding(next);
    }
    code.loadConstant(cases.size()).ireturn();
  }
}
