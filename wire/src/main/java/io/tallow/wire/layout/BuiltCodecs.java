package io.tallow.wire.layout;

import io.tallow.model.version.Tagged;
import io.tallow.wire.Request;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A step of the build, which writes the {@link RecordCodec} of every record in a request or a reply
 * as a class file. A cold node takes milliseconds to generate one, and its first write or failover
 * needs dozens. A class file can also be in the start-up cache.
 */
public final class BuiltCodecs {
  private BuiltCodecs() {}

  /** Takes the folder of the module's classes, and the names of other records that are sent. */
  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    Path classes = Path.of(arguments[0]);
    Set<Path> current = new HashSet<>();
    for (Class<?> type : records(List.of(arguments).subList(1, arguments.length))) {
      Path file = classes.resolve(type.getName().replace('.', '/') + RecordCodec.SUFFIX + ".class");
      current.add(file);
      writeIfChanged(file, new RecordCodec(type).generate());
    }
    try (Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.toList()) {
        if (file.toString().endsWith(RecordCodec.SUFFIX + ".class") && !current.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  /** Maven compiles the other modules again if any class here has a newer date. */
  private static void writeIfChanged(Path file, byte[] content) throws IOException {
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      Files.write(file, content);
    }
  }

  private static List<Class<?>> records(List<String> others) throws ClassNotFoundException {
    Set<Class<?>> reached = new LinkedHashSet<>();
    for (String name : others) {
      reach(Class.forName(name), reached);
    }
    Tagged.casesOf(Request.class)
        .forEach(request -> {
          reach(request, reached);
          reach(Replies.typeOfReply(request), reached);
        });
    // Only a class in the same nest can construct a private record.
    return reached.stream()
        .filter(type -> type.isRecord() && !Modifier.isPrivate(type.getModifiers()))
        .toList();
  }

  private static void reach(Type type, Set<Class<?>> reached) {
    if (type instanceof ParameterizedType generic) {
      reach(generic.getRawType(), reached);
      reach(generic.getActualTypeArguments()[0], reached);
    } else if (type instanceof Class<?> plain && reached.add(plain)) {
      Tagged.casesOf(plain).forEach(each -> reach(each, reached));
      if (plain.isRecord()) {
        Stream.of(plain.getRecordComponents())
            .forEach(each -> reach(each.getGenericType(), reached));
      }
    }
  }
}
