package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Asks another release how it would start this one's nodes. A supervisor outlives upgrades, and
 * gives nodes the JVM flags of its own release.
 *
 * <p>Release 0.6.0 has no command that tells them, so this calls its {@link Images#jvm}. The names
 * that it uses, and the naming of images, must therefore be the same in every release.
 */
final class OtherLauncher {
  private final ClassLoader loader;

  /** Lends it this process's logging, which system properties set up for this release alone. */
  private static final class SharedLogging extends ClassLoader {
    SharedLogging() {
      super(getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      return name.startsWith("org.slf4j.") ? Class.forName(name) : super.findClass(name);
    }
  }

  private OtherLauncher(ClassLoader loader) {
    this.loader = loader;
  }

  /** Fails for a release that knows no images. */
  static Map<NodeKind, List<String>> jvms(
      Release launching, ClusterFolder cluster, Release launched, List<NodeKind> kinds)
      throws IOException, ReflectiveOperationException {
    URL[] jar = {launching.jar().toUri().toURL()};
    try (var loader = new URLClassLoader(jar, new SharedLogging())) {
      var other = new OtherLauncher(loader);
      Object images = other.images(cluster, launched);
      Map<NodeKind, List<String>> jvms = new EnumMap<>(NodeKind.class);
      for (NodeKind kind : kinds) {
        jvms.put(kind, other.jvm(images, kind));
      }
      return jvms;
    }
  }

  private Object images(ClusterFolder cluster, Release launched)
      throws ReflectiveOperationException {
    Class<?> folderType = twin(ClusterFolder.class);
    Object folder = opened(folderType.getDeclaredConstructor()).newInstance();
    opened(folderType.getDeclaredField("given")).set(folder, cluster.path());
    Object layout = opened(folderType.getDeclaredMethod("read")).invoke(folder);
    Object release =
        opened(twin(Release.class).getDeclaredConstructor(Path.class, Path.class))
            .newInstance(launched.launcher(), launched.jar());
    return opened(
            twin(Images.class)
                .getDeclaredConstructor(folderType, layout.getClass(), release.getClass()))
        .newInstance(folder, layout, release);
  }

  private List<String> jvm(Object images, NodeKind kind) throws ReflectiveOperationException {
    Class<?> kindType = twin(NodeKind.class);
    Object words =
        opened(images.getClass().getDeclaredMethod("jvm", kindType))
            .invoke(images, kindType.getField(kind.name()).get(null));
    return ((List<?>) words).stream().map(String.class::cast).toList();
  }

  private Class<?> twin(Class<?> own) throws ClassNotFoundException {
    return loader.loadClass(own.getName());
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }
}
