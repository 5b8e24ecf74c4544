package io.tallow.cli.packaging;

import static java.lang.constant.ConstantDescs.CD_Number;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The primitive types and their boxes. */
final class Boxes {
  private static final Map<ClassDesc, ClassDesc> BY_PRIMITIVE =
      Map.of(
          CD_boolean,
          ConstantDescs.CD_Boolean,
          CD_char,
          ConstantDescs.CD_Character,
          ConstantDescs.CD_byte,
          ConstantDescs.CD_Byte,
          ConstantDescs.CD_short,
          ConstantDescs.CD_Short,
          ConstantDescs.CD_int,
          ConstantDescs.CD_Integer,
          ConstantDescs.CD_long,
          ConstantDescs.CD_Long,
          ConstantDescs.CD_float,
          ConstantDescs.CD_Float,
          ConstantDescs.CD_double,
          ConstantDescs.CD_Double);

  private Boxes() {}

  static ClassDesc of(ClassDesc primitive) {
    return Objects.requireNonNull(BY_PRIMITIVE.get(primitive));
  }

  /** Returns nothing for a class that is no box. */
  private static Optional<ClassDesc> contentOf(ClassDesc type) {
    return BY_PRIMITIVE.keySet().stream().filter(each -> of(each).equals(type)).findAny();
  }

  private static boolean isNumber(ClassDesc primitive) {
    return !primitive.equals(CD_boolean) && !primitive.equals(CD_char);
  }

  /** Casts, boxes, unboxes or widens the value on the stack. */
  static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
    if (from.equals(to)) {
      return;
    }
    if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from).asLoadable(), TypeKind.from(to).asLoadable());
    } else if (from.isPrimitive()) {
      ClassDesc value = contentOf(to).orElse(from);
      convert(code, from, value);
      code.invokestatic(of(value), "valueOf", MethodTypeDesc.of(of(value), value));
    } else if (to.isPrimitive()) {
      ClassDesc value = contentOf(from).orElse(to);
      // A generic method's result may be any box that widens to a number.
      ClassDesc box = contentOf(from).isEmpty() && isNumber(value) ? CD_Number : of(value);
      convert(code, from, box);
      code.invokevirtual(box, value.displayName() + "Value", MethodTypeDesc.of(value));
      convert(code, value, to);
    } else if (!to.equals(CD_Object)) {
      code.checkcast(to);
    }
  }
}
