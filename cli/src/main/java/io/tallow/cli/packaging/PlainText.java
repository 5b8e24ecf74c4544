package io.tallow.cli.packaging;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Iterator;

/** Writes code that joins texts and values in a {@link StringBuilder}. */
final class PlainText {
  private static final ClassDesc BUILDER = ClassDesc.of(StringBuilder.class.getName());

  /** The marks in a recipe of {@link java.lang.invoke.StringConcatFactory}. */
  private static final char ARGUMENT = 1;

  private static final char CONSTANT = 2;

  private final CodeBuilder code;
  private final StringBuilder pending = new StringBuilder();

  PlainText(CodeBuilder code) {
    this.code = code;
    code.new_(BUILDER).dup().invokespecial(BUILDER, INIT_NAME, MTD_void);
  }

  /** Writes a static method that does what the call does. */
  static void concatenate(CodeBuilder code, InvokeDynamicInstruction call) {
    Iterator<ConstantDesc> constants = call.bootstrapArgs().iterator();
    String recipe = (String) constants.next();
    var text = new PlainText(code);
    int argument = 0;
    for (int i = 0; i < recipe.length(); i++) {
      switch (recipe.charAt(i)) {
        case ARGUMENT -> {
          ClassDesc type = call.typeSymbol().parameterType(argument);
          int slot = code.parameterSlot(argument++);
          text.value(type, () -> code.loadLocal(TypeKind.from(type), slot));
        }
        case CONSTANT -> text.literal((String) constants.next());
        default -> text.literal(recipe.substring(i, i + 1));
      }
    }
    text.finish();
    code.areturn();
  }

  void literal(String text) {
    pending.append(text);
  }

  void value(ClassDesc type, Runnable load) {
    flush();
    load.run();
    append(
        switch (TypeKind.from(type)) {
          case REFERENCE -> type.equals(CD_String) ? CD_String : CD_Object;
          case BYTE, SHORT -> CD_int;
          default -> type;
        });
  }

  /** Leaves the string on the stack. */
  void finish() {
    flush();
    code.invokevirtual(BUILDER, "toString", MethodTypeDesc.of(CD_String));
  }

  private void flush() {
    if (!pending.isEmpty()) {
      code.ldc(pending.toString());
      append(CD_String);
      pending.setLength(0);
    }
  }

  private void append(ClassDesc type) {
    code.invokevirtual(BUILDER, "append", MethodTypeDesc.of(BUILDER, type));
  }
}
