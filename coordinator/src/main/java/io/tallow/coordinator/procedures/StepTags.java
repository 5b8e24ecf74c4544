package io.tallow.coordinator.procedures;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.jsontype.impl.TypeIdResolverBase;

/** The tags that steps are stored under. They come from a list, so a step's class can move. */
public final class StepTags extends TypeIdResolverBase {
  private static final long serialVersionUID = 1;
  private static final String LIST = "steps.properties";
  private static final Map<String, Class<?>> STEPS = new TreeMap<>();
  private static final Map<Class<?>, String> TAGS = new HashMap<>();

  static {
    var list = new Properties();
    try (InputStream file = Objects.requireNonNull(StepTags.class.getResourceAsStream(LIST))) {
      list.load(file);
      for (String tag : list.stringPropertyNames()) {
        Class<?> step =
            Class.forName(
                "io.tallow.coordinator." + list.getProperty(tag),
                false,
                StepTags.class.getClassLoader());
        STEPS.put(tag, step);
        TAGS.put(step, tag);
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    } catch (ClassNotFoundException moved) {
      throw new IllegalStateException(LIST + " names a class that does not exist", moved);
    }
  }

  public static Map<String, Class<?>> all() {
    return new TreeMap<>(STEPS);
  }

  @Override
  public String idFromValue(DatabindContext context, Object step) {
    return idFromValueAndType(context, step, step.getClass());
  }

  @Override
  public String idFromValueAndType(DatabindContext context, Object step, Class<?> type) {
    return Objects.requireNonNull(TAGS.get(type), () -> LIST + " lacks " + type.getName());
  }

  @Override
  public JavaType typeFromId(DatabindContext context, String tag) {
    return context.constructType(
        Objects.requireNonNull(STEPS.get(tag), () -> "a newer release stored the step " + tag));
  }

  @Override
  public JsonTypeInfo.Id getMechanism() {
    return JsonTypeInfo.Id.CUSTOM;
  }
}
