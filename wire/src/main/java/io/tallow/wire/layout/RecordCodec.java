package io.tallow.wire.layout;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves the components of one type of record straight between its fields and a {@link
 * RecordLayout}, with no array or boxes on the way. Each type gets a small generated class. For
 * {@code record Example(long id, String name)}, it amounts to this:
 *
 * <pre>
 * write: layout.put(out, 0, example.id());
 *        layout.put(out, 1, example.name());
 * read:  long id = 0;
 *        String name = null;
 *        for (int at = -1; ; ) switch (at = layout.next(in, at)) {
 *          case 0: id = layout.getLong(in, 0); continue;
 *          case 1: name = (String) layout.getObject(in, 1); continue;
 *          default: return new Example(id, name);
 *        }
 * </pre>
 */
public interface RecordCodec {
  void write(RecordLayout layout, Sink out, Object record);

  Object read(RecordLayout layout, Source in);

  static RecordCodec of(Class<?> type) {
    try {
      Class<?> generated =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(generate(type), true, ClassOption.NESTMATE)
              .lookupClass();
      return (RecordCodec) generated.getConstructor().newInstance();
    } catch (ReflectiveOperationException hidden) {
      throw new IllegalArgumentException("a message cannot hold a " + type, hidden);
    }
  }

  private static byte[] generate(Class<?> type) {
    ClassDesc layout = named(RecordLayout.class);
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Codec"),
            codec ->
                codec
                    .withInterfaceSymbols(named(RecordCodec.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "write",
                        MethodTypeDesc.of(CD_void, layout, named(Sink.class), CD_Object),
                        ClassFile.ACC_PUBLIC,
                        code -> generateWrite(code, type))
                    .withMethodBody(
                        "read",
                        MethodTypeDesc.of(CD_Object, layout, named(Source.class)),
                        ClassFile.ACC_PUBLIC,
                        code -> generateRead(code, type)));
  }

  private static void generateWrite(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    int record = code.parameterSlot(2);
    code.aload(record).checkcast(named(type)).astore(record);
    for (int i = 0; i < components.length; i++) {
      Class<?> held = components[i].getType();
      loadLayoutAndStream(code).loadConstant(i).aload(record);
      code.invokevirtual(named(type), components[i].getName(), MethodTypeDesc.of(named(held)));
      callLayout(code, "put", CD_void, named(Sink.class), CD_int, named(erased(held)));
    }
    code.return_();
  }

  private static void generateRead(CodeBuilder code, Class<?> type) {
    List<Class<?>> held =
        Stream.of(type.getRecordComponents()).<Class<?>>map(RecordComponent::getType).toList();
    int[] slots = held.stream().mapToInt(each -> zeroedLocal(code, TypeKind.from(each))).toArray();
    int at = code.allocateLocal(TypeKind.INT);
    code.iconst_m1().istore(at);

    Label next = code.newBoundLabel();
    Label end = code.newLabel();
    List<SwitchCase> cases =
        IntStream.range(0, slots.length).mapToObj(i -> SwitchCase.of(i, code.newLabel())).toList();
    callLayout(loadLayoutAndStream(code).iload(at), "next", CD_int, named(Source.class), CD_int);
    code.dup().istore(at).lookupswitch(end, cases);
    for (int i = 0; i < slots.length; i++) {
      Class<?> erased = erased(held.get(i));
      String name = erased.getSimpleName();
      String getter = "get" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
      loadLayoutAndStream(code.labelBinding(cases.get(i).target())).loadConstant(i);
      callLayout(code, getter, named(erased), named(Source.class), CD_int);
      if (!erased.isPrimitive()) {
        code.checkcast(named(held.get(i)));
      }
      code.storeLocal(TypeKind.from(erased), slots[i]).goto_(next);
    }

    code.labelBinding(end).new_(named(type)).dup();
    for (int i = 0; i < slots.length; i++) {
      code.loadLocal(TypeKind.from(held.get(i)), slots[i]);
    }
    var parameters = held.stream().map(RecordCodec::named).toList();
    code.invokespecial(named(type), INIT_NAME, MethodTypeDesc.of(CD_void, parameters)).areturn();
  }

  private static int zeroedLocal(CodeBuilder code, TypeKind kind) {
    int slot = code.allocateLocal(kind);
    switch (kind) {
      case LONG -> code.lconst_0();
      case DOUBLE -> code.dconst_0();
      case REFERENCE -> code.aconst_null();
      default -> code.iconst_0();
    }
    code.storeLocal(kind, slot);
    return slot;
  }

  private static CodeBuilder loadLayoutAndStream(CodeBuilder code) {
    return code.aload(code.parameterSlot(0)).aload(code.parameterSlot(1));
  }

  private static void callLayout(
      CodeBuilder code, String method, ClassDesc result, ClassDesc... parameters) {
    code.invokevirtual(named(RecordLayout.class), method, MethodTypeDesc.of(result, parameters));
  }

  private static Class<?> erased(Class<?> type) {
    return type.isPrimitive() ? type : Object.class;
  }

  private static ClassDesc named(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
