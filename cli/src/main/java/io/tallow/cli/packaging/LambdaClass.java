package io.tallow.cli.packaging;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SUPER;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** The class of one lambda or method reference, like the one that the JVM would generate. */
final class LambdaClass {
  private static final String CREATE = "create";
  private static final String ONLY = "only";

  private final ClassDesc name;
  private final ClassDesc nest;
  private final String method;

  /** From what it captures to its interface. */
  private final MethodTypeDesc creation;

  private final List<ClassDesc> captured;
  private final MethodTypeDesc erased;
  private final DirectMethodHandleDesc target;

  /** The interface's method with its type arguments filled in. */
  private final MethodTypeDesc exact;

  LambdaClass(ClassDesc name, ClassDesc nest, InvokeDynamicInstruction call) {
    this.name = name;
    this.nest = nest;
    method = call.name().stringValue();
    creation = call.typeSymbol();
    captured = creation.parameterList();
    erased = (MethodTypeDesc) call.bootstrapArgs().get(0);
    target = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
    exact = (MethodTypeDesc) call.bootstrapArgs().get(2);
  }

  /** Replaces the captured values on the stack with the lambda. */
  void create(CodeBuilder code) {
    code.invokestatic(name, CREATE, creation);
  }

  byte[] generate(ClassFile format) {
    return format.build(
        name,
        type -> {
          type.withFlags(ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC)
              .withInterfaceSymbols(creation.returnType())
              .with(NestHostAttribute.of(nest));
          for (int i = 0; i < captured.size(); i++) {
            type.withField(field(i), captured.get(i), ACC_PRIVATE | ACC_FINAL);
          }
          if (captured.isEmpty()) {
            type.withField(ONLY, name, ACC_PRIVATE | ACC_STATIC);
          }
          type.withMethodBody(INIT_NAME, constructor(), ACC_PRIVATE, this::construct)
              .withMethodBody(CREATE, creation, ACC_STATIC, this::instantiate)
              .withMethodBody(method, erased, ACC_PUBLIC, this::forward);
        });
  }

  private static String field(int index) {
    return "captured" + index;
  }

  private MethodTypeDesc constructor() {
    return creation.changeReturnType(CD_void);
  }

  private void construct(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    for (int i = 0; i < captured.size(); i++) {
      code.aload(0)
          .loadLocal(TypeKind.from(captured.get(i)), code.parameterSlot(i))
          .putfield(name, field(i), captured.get(i));
    }
    code.return_();
  }

  /**
   * A lambda that captures nothing is kept, though threads may each make one. A static initializer
   * would give null to an interface that needs the lambda for its own constants.
   */
  private void instantiate(CodeBuilder code) {
    if (captured.isEmpty()) {
      Label first = code.newLabel();
      code.getstatic(name, ONLY, name).dup().ifnull(first).areturn().labelBinding(first).pop();
    }
    code.new_(name).dup();
    for (int i = 0; i < captured.size(); i++) {
      code.loadLocal(TypeKind.from(captured.get(i)), code.parameterSlot(i));
    }
    code.invokespecial(name, INIT_NAME, constructor());
    if (captured.isEmpty()) {
      code.dup().putstatic(name, ONLY, name);
    }
    code.areturn();
  }

  private void forward(CodeBuilder code) {
    MethodTypeDesc called = target.invocationType();
    if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
      code.new_(target.owner()).dup();
    }
    for (int i = 0; i < captured.size(); i++) {
      code.aload(0).getfield(name, field(i), captured.get(i));
    }
    for (int i = 0; i < erased.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(erased.parameterType(i)), code.parameterSlot(i));
      Boxes.convert(code, erased.parameterType(i), exact.parameterType(i));
      Boxes.convert(code, exact.parameterType(i), called.parameterType(captured.size() + i));
    }

    ClassDesc owner = target.owner();
    var type = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    switch (target.kind()) {
      case STATIC, INTERFACE_STATIC ->
          code.invokestatic(owner, target.methodName(), type, target.isOwnerInterface());
      case VIRTUAL -> code.invokevirtual(owner, target.methodName(), type);
      case INTERFACE_VIRTUAL -> code.invokeinterface(owner, target.methodName(), type);
      case CONSTRUCTOR -> code.invokespecial(owner, INIT_NAME, type);
      default -> throw new IllegalArgumentException("a lambda cannot call " + target);
    }
    if (!erased.returnType().equals(CD_void)) {
      Boxes.convert(code, called.returnType(), erased.returnType());
    }
    code.return_(TypeKind.from(erased.returnType()));
  }
}
