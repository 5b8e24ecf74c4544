package io.tallow.wire;

import io.tallow.model.version.Tag;
import io.tallow.model.version.Tagged;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/** Makes stored records honour {@link Tag}, as messages do. */
final class TagIntrospector extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public @Nullable String findTypeName(MapperConfig<?> config, AnnotatedClass type) {
    Tag tag = type.getAnnotation(Tag.class);
    return tag == null ? super.findTypeName(config, type) : tag.value();
  }

  @Override
  public @Nullable PropertyName findNameForSerialization(MapperConfig<?> config, Annotated member) {
    Tag tag = member.getAnnotation(Tag.class);
    return tag == null
        ? super.findNameForSerialization(config, member)
        : PropertyName.construct(tag.value());
  }

  @Override
  public @Nullable PropertyName findNameForDeserialization(
      MapperConfig<?> config, Annotated member) {
    Tag tag = member.getAnnotation(Tag.class);
    return tag == null
        ? super.findNameForDeserialization(config, member)
        : PropertyName.construct(tag.value());
  }

  @Override
  public @Nullable String[] findEnumValues(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, @Nullable String[] names) {
    for (int i = 0; i < constants.length; i++) {
      names[i] = Tagged.of(constants[i]).tag();
    }
    return names;
  }
}
