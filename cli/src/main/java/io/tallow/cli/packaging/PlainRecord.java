package io.tallow.cli.packaging;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Writes a record's equals, hashCode or toString, with the results that the JVM's would give. */
final class PlainRecord {
  private static final ClassDesc OBJECTS = ClassDesc.of(Objects.class.getName());

  private record Component(String name, ClassDesc type) {}

  private final ClassDesc record;
  private final String simpleName;
  private final String method;
  private final List<Component> components;

  PlainRecord(ClassModel type, InvokeDynamicInstruction call) {
    record = type.thisClass().asSymbol();
    simpleName =
        type.findAttribute(Attributes.innerClasses()).stream()
            .flatMap(nested -> nested.classes().stream())
            .filter(nested -> nested.innerClass().equals(type.thisClass()))
            .flatMap(own -> own.innerName().stream())
            .map(Utf8Entry::stringValue)
            .findAny()
            .orElse(record.displayName());
    method = call.name().stringValue();
    components =
        call.bootstrapArgs().stream()
            .skip(2)
            .map(DirectMethodHandleDesc.class::cast)
            .map(getter -> new Component(getter.methodName(), getter.invocationType().returnType()))
            .toList();
  }

  /** Replaces the call's arguments on the stack with its result. */
  void write(CodeBuilder code) {
    switch (method) {
      case "equals" -> compare(code, keep(code), keep(code));
      case "hashCode" -> hash(code, keep(code));
      case "toString" -> describe(code, keep(code));
      default -> throw new IllegalArgumentException("a record has no method " + method);
    }
  }

  private static int keep(CodeBuilder code) {
    int slot = code.allocateLocal(TypeKind.REFERENCE);
    code.astore(slot);
    return slot;
  }

  private void load(CodeBuilder code, int slot, Component component) {
    code.aload(slot).getfield(record, component.name, component.type);
  }

  private void compare(CodeBuilder code, int other, int self) {
    Label equal = code.newLabel();
    Label different = code.newLabel();
    Label end = code.newLabel();
    code.aload(self).aload(other).if_acmpeq(equal);
    code.aload(other).instanceOf(record).ifeq(different);
    code.aload(other).checkcast(record).astore(other);
    // Numbers are compared first, since that is quick.
    for (Component component :
        components.stream()
            .sorted(Comparator.comparing(each -> !each.type.isPrimitive()))
            .toList()) {
      load(code, self, component);
      load(code, other, component);
      ClassDesc type = component.type;
      switch (TypeKind.from(type)) {
        case REFERENCE ->
            code.invokestatic(
                    OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
                .ifeq(different);
        case FLOAT, DOUBLE ->
            code.invokestatic(Boxes.of(type), "compare", MethodTypeDesc.of(CD_int, type, type))
                .ifne(different);
        case LONG -> code.lcmp().ifne(different);
        default -> code.if_icmpne(different);
      }
    }
    code.labelBinding(equal).iconst_1().goto_(end);
    code.labelBinding(different).iconst_0().labelBinding(end);
  }

  private void hash(CodeBuilder code, int self) {
    code.iconst_0();
    for (Component component : components) {
      load(code.loadConstant(31).imul(), self, component);
      ClassDesc type = component.type;
      if (type.isPrimitive()) {
        code.invokestatic(Boxes.of(type), "hashCode", MethodTypeDesc.of(CD_int, type));
      } else {
        code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
      }
      code.iadd();
    }
  }

  private void describe(CodeBuilder code, int self) {
    var text = new PlainText(code);
    text.literal(simpleName + "[");
    String separator = "";
    for (Component component : components) {
      text.literal(separator + component.name + "=");
      text.value(component.type, () -> load(code, self, component));
      separator = ", ";
    }
    text.literal("]");
    text.finish();
  }
}
