package io.tallow.wire.layout;

import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.tallow.model.version.Tagged;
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
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Generates the {@link RecordLayout} of one type of record. Its tags are constants in the code, and
 * each component's layout is called from a place of its own, so the JVM calls it directly. For
 * {@code record Example(long id, String name)}, the code amounts to this:
 *
 * <pre>
 * write: put(out, ID, example.id());
 *        if (example.name() != null) { begin(out, NAME); name.write(out, example.name()); }
 *        begin(out, END);
 *
 * read:  long id = 0;
 *        String name = null;
 *        for (;;) switch (tag = nextTag(in)) {
 *          case ID: id = number(in); continue;
 *          case NAME: name = (String) this.name.read(in); continue;
 *          case END: return new Example(id, name);
 *          default: skipUnknown(in, tag, "Example");
 *        }
 * </pre>
 */
final class RecordCodec {
  /** Follows the name of the record in that of its codec. */
  static final String SUFFIX = "$Codec";

  private static final ClassDesc BASE = named(RecordLayout.class);
  private static final ClassDesc LAYOUT = named(Layout.class);
  private static final ClassDesc SINK = named(Sink.class);
  private static final ClassDesc SOURCE = named(Source.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, SINK, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, SOURCE);

  /** The slot of the sink or the source. */
  private static final int STREAM = 1;

  private record Component(String name, Class<?> type, Type declared, int tag) {
    /** Other components go through their layouts. */
    boolean isWhole() {
      return type.isPrimitive() && type != double.class;
    }
  }

  private final Class<?> type;
  private final ClassDesc generated;
  private final List<Component> components = new ArrayList<>();

  RecordCodec(Class<?> type) {
    this.type = type;
    generated = ClassDesc.of(type.getName() + SUFFIX);
    for (RecordComponent each : type.getRecordComponents()) {
      int tag = RecordLayout.tagOf(Tagged.of(each));
      components.add(new Component(each.getName(), each.getType(), each.getGenericType(), tag));
    }
    if (components.stream().map(Component::tag).distinct().count() < components.size()) {
      throw new IllegalArgumentException("two components of " + type + " have the same tag");
    }
  }

  static Layout layoutOf(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Layout[] layouts = new Layout[components.length];
    Arrays.setAll(layouts, i -> Layout.of(components[i].getGenericType()));
    try {
      return (Layout) classOf(type).getConstructor(Layout[].class).newInstance((Object) layouts);
    } catch (ReflectiveOperationException hidden) {
      throw new IllegalArgumentException("a message cannot hold a " + type, hidden);
    }
  }

  /** The build has generated the codecs of all public messages; see {@link BuiltCodecs}. */
  private static Class<?> classOf(Class<?> type) throws IllegalAccessException {
    Class<?> built = Class.forName(type.getModule(), type.getName() + SUFFIX);
    return built != null
        ? built
        : MethodHandles.privateLookupIn(type, MethodHandles.lookup())
            .defineHiddenClass(new RecordCodec(type).generate(), true, ClassOption.NESTMATE)
            .lookupClass();
  }

  byte[] generate() {
    return ClassFile.of()
        .build(
            generated,
            codec -> {
              components.forEach(each -> codec.withField(each.name, LAYOUT, ClassFile.ACC_FINAL));
              codec
                  .withSuperclass(BASE)
                  .withMethodBody(
                      INIT_NAME,
                      MethodTypeDesc.of(CD_void, LAYOUT.arrayType()),
                      ClassFile.ACC_PUBLIC,
                      this::generateConstructor)
                  .withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, this::generateWrite)
                  .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, this::generateRead);
            });
  }

  private void generateConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(BASE, INIT_NAME, MTD_void);
    for (int i = 0; i < components.size(); i++) {
      code.aload(0)
          .aload(1)
          .loadConstant(i)
          .aaload()
          .putfield(generated, components.get(i).name, LAYOUT);
    }
    code.return_();
  }

  private void generateWrite(CodeBuilder code) {
    int record = code.parameterSlot(1);
    code.aload(record).checkcast(named(type)).astore(record);
    for (Component component : components) {
      if (component.isWhole()) {
        code.aload(STREAM).loadConstant(component.tag);
      }
      code.aload(record)
          .invokevirtual(named(type), component.name, MethodTypeDesc.of(named(component.type)));
      if (component.isWhole()) {
        code.conversion(TypeKind.from(component.type), TypeKind.LONG);
        call(code, "put", CD_void, SINK, CD_int, CD_long);
      } else {
        writeThroughLayout(code, component);
      }
    }
    call(code.aload(STREAM).loadConstant(RecordLayout.END), "begin", CD_int, SINK, CD_int)
        .return_();
  }

  /** Takes the component's value from the stack. */
  private void writeThroughLayout(CodeBuilder code, Component component) {
    if (component.type == double.class) {
      call(code, "unlessZero", CD_Double, CD_double);
    }
    int value = code.allocateLocal(TypeKind.REFERENCE);
    Label absent = code.newLabel();
    code.dup().astore(value).ifnull(absent);
    call(code.aload(STREAM).dup().loadConstant(component.tag), "begin", CD_int, SINK, CD_int);
    loadLayoutAndStream(code, component).aload(value).invokevirtual(LAYOUT, "write", WRITE);
    call(code, "end", CD_void, SINK, CD_int).labelBinding(absent);
  }

  private void generateRead(CodeBuilder code) {
    int[] slots =
        components.stream().mapToInt(each -> zeroedLocal(code, TypeKind.from(each.type))).toArray();
    int tag = code.allocateLocal(TypeKind.INT);
    Label next = code.newBoundLabel();
    Label unknown = code.newLabel();
    List<SwitchCase> cases = new ArrayList<>();
    components.forEach(each -> cases.add(SwitchCase.of(each.tag, code.newLabel())));
    cases.add(SwitchCase.of(RecordLayout.END, code.newLabel()));
    call(code.aload(STREAM), "nextTag", CD_int, SOURCE)
        .dup()
        .istore(tag)
        .lookupswitch(unknown, cases);
    for (int i = 0; i < slots.length; i++) {
      readValue(code.labelBinding(cases.get(i).target()), components.get(i));
      code.storeLocal(TypeKind.from(components.get(i).type), slots[i]).goto_(next);
    }
    code.labelBinding(unknown).aload(STREAM).iload(tag).ldc(type.getSimpleName());
    call(code, "skipUnknown", CD_void, SOURCE, CD_int, CD_String).goto_(next);
    code.labelBinding(cases.getLast().target()).new_(named(type)).dup();
    for (int i = 0; i < slots.length; i++) {
      code.loadLocal(TypeKind.from(components.get(i).type), slots[i]);
    }
    var parameters = components.stream().map(each -> named(each.type)).toList();
    code.invokespecial(named(type), INIT_NAME, MethodTypeDesc.of(CD_void, parameters)).areturn();
  }

  /** Leaves the component's value on the stack. */
  private void readValue(CodeBuilder code, Component component) {
    if (RecordLayout.isHint(component.tag)) {
      call(code.aload(STREAM), "enterHint", CD_void, SOURCE);
    }
    if (component.isWhole()) {
      call(code.aload(STREAM), "number", CD_long, SOURCE)
          .conversion(TypeKind.LONG, TypeKind.from(component.type));
      return;
    }
    loadLayoutAndStream(code, component).invokevirtual(LAYOUT, "read", READ);
    if (component.type == double.class) {
      code.checkcast(CD_Double)
          .invokevirtual(CD_Double, "doubleValue", MethodTypeDesc.of(CD_double));
    } else {
      code.checkcast(named(component.type));
    }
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

  private CodeBuilder loadLayoutAndStream(CodeBuilder code, Component component) {
    return code.aload(0).getfield(generated, component.name, LAYOUT).aload(STREAM);
  }

  private static CodeBuilder call(
      CodeBuilder code, String method, ClassDesc result, ClassDesc... parameters) {
    return code.invokestatic(BASE, method, MethodTypeDesc.of(result, parameters));
  }

  private static ClassDesc named(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
