package io.tallow.wire.layout;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes records of one type apart, and puts them together. Each type gets a small generated class,
 * since method handles that are not constants cost more than all the rest of a message's encoding.
 */
public interface RecordAccess {
  @Nullable Object[] components(Object record);

  Object construct(@Nullable Object[] components);

  static RecordAccess of(Class<?> type) {
    try {
      Class<?> generated =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(generate(type), true, ClassOption.NESTMATE)
              .lookupClass();
      return (RecordAccess) generated.getConstructor().newInstance();
    } catch (ReflectiveOperationException hidden) {
      throw new IllegalArgumentException("a message cannot hold a " + type, hidden);
    }
  }

  private static byte[] generate(Class<?> type) {
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Access"),
            access ->
                access
                    .withInterfaceSymbols(named(RecordAccess.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "components",
                        MethodTypeDesc.of(CD_Object.arrayType(), CD_Object),
                        ClassFile.ACC_PUBLIC,
                        code -> takeApart(code, type))
                    .withMethodBody(
                        "construct",
                        MethodTypeDesc.of(CD_Object, CD_Object.arrayType()),
                        ClassFile.ACC_PUBLIC,
                        code -> putTogether(code, type)));
  }

  private static void takeApart(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    code.aload(1).checkcast(named(type)).astore(1);
    code.loadConstant(components.length).anewarray(CD_Object);
    for (int i = 0; i < components.length; i++) {
      Class<?> held = components[i].getType();
      code.dup().loadConstant(i).aload(1);
      code.invokevirtual(named(type), components[i].getName(), MethodTypeDesc.of(named(held)));
      if (held.isPrimitive()) {
        code.invokestatic(boxed(held), "valueOf", MethodTypeDesc.of(boxed(held), named(held)));
      }
      code.aastore();
    }
    code.areturn();
  }

  private static void putTogether(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    code.new_(named(type)).dup();
    for (int i = 0; i < components.length; i++) {
      Class<?> held = components[i].getType();
      code.aload(1).loadConstant(i).aaload().checkcast(boxed(held));
      if (held.isPrimitive()) {
        code.invokevirtual(boxed(held), held.getName() + "Value", MethodTypeDesc.of(named(held)));
      }
    }
    var parameters = Arrays.stream(components).map(each -> named(each.getType())).toList();
    code.invokespecial(named(type), INIT_NAME, MethodTypeDesc.of(CD_void, parameters)).areturn();
  }

  private static ClassDesc named(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static ClassDesc boxed(Class<?> type) {
    return named(MethodType.methodType(type).wrap().returnType());
  }
}
