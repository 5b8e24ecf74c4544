package io.tallow.cli.packaging;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Replaces the dynamic calls that javac writes with plain code that does the same: lambdas, joined
 * strings, switches over types, and the methods of records.
 *
 * <p>The JVM generates classes for each such call when it first runs, and must then compile its own
 * generator. The quick compiler also creates every capturing lambda through a native call. See
 * journal/less-work-in-a-cold-node.md. Any other kind of dynamic call is left as it is.
 */
final class PlainCalls {
  private final ClassFile format;
  private final Map<String, byte[]> written = new TreeMap<>();

  /** A lambda's class calls a private method, so it joins the nest of the class that it is in. */
  private final Map<ClassDesc, List<ClassDesc>> newMembers = new HashMap<>();

  private PlainCalls(ClassFile format) {
    this.format = format;
  }

  /** Takes whole nests, and returns the class files that are new or changed, by their paths. */
  static Map<String, byte[]> rewrite(ClassFile format, List<ClassModel> classes) {
    var rewriting = new PlainCalls(format);
    classes.stream().filter(type -> !isNestHost(type)).forEach(rewriting::rewrite);
    classes.stream().filter(PlainCalls::isNestHost).forEach(rewriting::rewrite);
    return rewriting.written;
  }

  private static boolean isNestHost(ClassModel type) {
    return type.findAttribute(Attributes.nestHost()).isEmpty();
  }

  private void rewrite(ClassModel type) {
    ClassDesc name = type.thisClass().asSymbol();
    if (type.constantPool().bootstrapMethodCount() == 0 && !newMembers.containsKey(name)) {
      return;
    }
    var sites = new Sites(type);
    ClassTransform plain =
        ClassTransform.transformingMethodBodies((code, element) -> {
          switch (element) {
            case InvokeDynamicInstruction call when sites.replace(code, call) -> {}
            // It would keep the old positions of local variables, and nothing reads it.
            case RuntimeVisibleTypeAnnotationsAttribute _ -> {}
            default -> code.with(element);
          }
        });
    byte[] bytes =
        format.transformClass(
            type,
            plain
                .andThen(ClassTransform.dropping(part -> part instanceof NestMembersAttribute))
                .andThen(ClassTransform.endHandler(sites::finish)));
    if (sites.count > 0 || newMembers.containsKey(name)) {
      written.put(pathOf(name), bytes);
    }
  }

  private static String pathOf(ClassDesc type) {
    String descriptor = type.descriptorString();
    return descriptor.substring(1, descriptor.length() - 1) + ".class";
  }

  /** The dynamic calls of one class. */
  private final class Sites {
    private final ClassModel type;
    private final ClassDesc name;
    private final ClassDesc nest;
    private final List<Consumer<ClassBuilder>> helpers = new ArrayList<>();

    /** Equal calls share their code, and a method with long jumps is transformed twice. */
    private final Map<Integer, Consumer<CodeBuilder>> replacements = new HashMap<>();

    private int count;

    Sites(ClassModel type) {
      this.type = type;
      name = type.thisClass().asSymbol();
      nest =
          type.findAttribute(Attributes.nestHost())
              .map(host -> host.nestHost().asSymbol())
              .orElse(name);
    }

    boolean replace(CodeBuilder code, InvokeDynamicInstruction call) {
      Consumer<CodeBuilder> plain = replacements.get(call.invokedynamic().index());
      if (plain == null) {
        String bootstrap =
            call.bootstrapMethod().owner().displayName()
                + "."
                + call.bootstrapMethod().methodName();
        plain =
            switch (bootstrap) {
              case "LambdaMetafactory.metafactory" -> lambda(call);
              case "StringConcatFactory.makeConcatWithConstants" ->
                  helper(call, body -> PlainText.concatenate(body, call));
              case "SwitchBootstraps.typeSwitch" ->
                  PlainSwitch.fits(call)
                      ? helper(call, body -> PlainSwitch.choose(body, call))
                      : null;
              case "ObjectMethods.bootstrap" -> new PlainRecord(type, call)::write;
              default -> null;
            };
        if (plain == null) {
          return false;
        }
        count++;
        replacements.put(call.invokedynamic().index(), plain);
      }
      plain.accept(code);
      return true;
    }

    private Consumer<CodeBuilder> lambda(InvokeDynamicInstruction call) {
      ClassDesc own =
          ClassDesc.ofDescriptor(name.descriptorString().replace(";", "$$" + count + ";"));
      var lambda = new LambdaClass(own, nest, call);
      written.put(pathOf(own), lambda.generate(format));
      newMembers.computeIfAbsent(nest, _ -> new ArrayList<>()).add(own);
      return lambda::create;
    }

    private Consumer<CodeBuilder> helper(
        InvokeDynamicInstruction call, Consumer<CodeBuilder> body) {
      String method = call.name().stringValue() + "$" + count;
      helpers.add(owner ->
          owner.withMethodBody(
              method, call.typeSymbol(), ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, body));
      boolean inInterface = (type.flags().flagsMask() & ClassFile.ACC_INTERFACE) != 0;
      return code -> code.invokestatic(name, method, call.typeSymbol(), inInterface);
    }

    void finish(ClassBuilder owner) {
      helpers.forEach(helper -> helper.accept(owner));
      List<ClassDesc> members = new ArrayList<>();
      type.findAttribute(Attributes.nestMembers())
          .ifPresent(
              old -> old.nestMembers().stream().map(ClassEntry::asSymbol).forEach(members::add));
      members.addAll(newMembers.getOrDefault(name, List.of()));
      if (!members.isEmpty()) {
        owner.with(NestMembersAttribute.ofSymbols(members));
      }
    }
  }
}
