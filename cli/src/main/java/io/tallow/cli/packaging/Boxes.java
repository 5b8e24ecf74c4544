package io.tallow.cli.packaging;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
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
  static Optional<ClassDesc> contentOf(ClassDesc type) {
    return BY_PRIMITIVE.keySet().stream().filter(each -> of(each).equals(type)).findAny();
  }

  static boolean isNumber(ClassDesc primitive) {
    return !primitive.equals(CD_boolean) && !primitive.equals(CD_char);
  }
}
