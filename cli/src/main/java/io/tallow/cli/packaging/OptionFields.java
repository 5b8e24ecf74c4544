package io.tallow.cli.packaging;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.tallow.cli.server.QuickOptions;
import io.tallow.cli.server.ServerCommand;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.Comparator;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Generates the {@link QuickOptions.Fields} of a node's command, with a line for each option:
 *
 * <pre>
 * network.port = options.value(network.port, "--port", false, Integer.class, new ToPort(), null);
 * </pre>
 */
final class OptionFields {
  private static final ClassDesc OPTIONS = named(QuickOptions.class);
  private static final MethodTypeDesc VALUE =
      MethodTypeDesc.of(
          CD_Object,
          CD_Object,
          CD_String,
          CD_boolean,
          CD_Class,
          named(ITypeConverter.class),
          CD_String);

  private OptionFields() {}

  static byte[] generate(ClassFile format) {
    return format.build(
        ClassDesc.of(QuickOptions.GENERATED),
        type ->
            type.withInterfaceSymbols(named(QuickOptions.Fields.class))
                .withMethodBody(
                    INIT_NAME,
                    MTD_void,
                    ACC_PUBLIC,
                    code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                .withMethodBody(
                    "fill",
                    MethodTypeDesc.of(CD_void, named(ServerCommand.class), OPTIONS),
                    ACC_PUBLIC,
                    code -> fill(code.aload(1), ServerCommand.class).return_()));
  }

  /** Takes the object with the fields from the stack. */
  private static CodeBuilder fill(CodeBuilder code, Class<?> owner) {
    Field[] fields = owner.getDeclaredFields();
    Arrays.sort(fields, Comparator.comparing(Field::getName));
    for (Field field : fields) {
      ClassDesc type = named(field.getType());
      if (field.isAnnotationPresent(Mixin.class)) {
        fill(code.dup().getfield(named(owner), field.getName(), type), field.getType());
      } else if (field.isAnnotationPresent(Option.class)) {
        code.dup().dup().aload(2).swap().getfield(named(owner), field.getName(), type);
        Boxes.convert(code, type, CD_Object);
        askForValue(code, field);
        Boxes.convert(code, CD_Object, type);
        code.putfield(named(owner), field.getName(), type);
      }
    }
    return code.pop();
  }

  private static void askForValue(CodeBuilder code, Field field) {
    Option option = field.getAnnotation(Option.class);
    boolean isList = field.getGenericType() instanceof ParameterizedType;
    if (option.names().length != 1
        || isList == option.split().isEmpty()
        || !option.defaultValue().equals("__no_default_value__")) {
      throw new IllegalArgumentException("only picocli can read " + field);
    }
    ClassDesc type =
        named(
            field.getGenericType() instanceof ParameterizedType list
                ? (Class<?>) list.getActualTypeArguments()[0]
                : field.getType());
    code.ldc(option.names()[0])
        .loadConstant(option.required() ? 1 : 0)
        .ldc(type.isPrimitive() ? Boxes.of(type) : type);
    if (option.converter().length == 0) {
      code.aconst_null();
    } else {
      ClassDesc converter = named(option.converter()[0]);
      code.new_(converter).dup().invokespecial(converter, INIT_NAME, MTD_void);
    }
    (isList ? code.ldc(option.split()) : code.aconst_null()).invokevirtual(OPTIONS, "value", VALUE);
  }

  private static ClassDesc named(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
