package io.tallow.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Makes a running {@code tallow host} of 0.3.0 or earlier restart each node from the release on its
 * record, as later ones do. Such a supervisor cannot be replaced without its service stopping every
 * node, and reads nothing that could name another release.
 *
 * <p>This runs in that supervisor's JVM, where {@link Member} and {@link NodeLauncher} are its own.
 * They take the release from two system properties, which are now set before each launch.
 */
public final class OldSupervisorAgent {
  private static final Release INSTALLED = Release.own();

  /** Collecting it would release the lock. */
  private static @Nullable FileChannel mark;

  private OldSupervisorAgent() {}

  public static synchronized void agentmain(String markFile, Instrumentation jvm)
      throws IOException, UnmodifiableClassException {
    if (mark != null) {
      return;
    }
    var changed = new AtomicBoolean();
    var transformer =
        new ClassFileTransformer() {
          @Override
          public byte @Nullable [] transform(
              ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] old) {
            if (type != NodeLauncher.class) {
              return null;
            }
            byte[] transformed = withCallBeforeLaunch(old);
            changed.set(true);
            return transformed;
          }
        };
    jvm.addTransformer(transformer, true);
    jvm.retransformClasses(NodeLauncher.class);
    // The JVM swallows a transformer's failure.
    if (!changed.get()) {
      throw new IOException("the launcher is unchanged");
    }
    mark = FileChannel.open(Path.of(markFile), CREATE, WRITE);
    mark.lock();
  }

  static void beforeLaunch(Member node) {
    Release release = Release.of(node.command()).orElse(INSTALLED);
    System.setProperty(Release.LAUNCHER_PROPERTY, release.launcher().toString());
    System.setProperty(Release.JAR_PROPERTY, release.jar().toString());
  }

  /** The method is {@code static Member launch(Layout, Member, Path, Path)}. */
  private static byte[] withCallBeforeLaunch(byte[] launcher) {
    var call =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.aload(1)
                .invokestatic(
                    ClassDesc.of(OldSupervisorAgent.class.getName()),
                    "beforeLaunch",
                    MethodTypeDesc.of(ConstantDescs.CD_void, ClassDesc.of(Member.class.getName())));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassFile files = ClassFile.of();
    return files.transformClass(
        files.parse(launcher),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString("launch"), call));
  }
}
