package io.tallow.wire;

import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * Turns records into bytes and back, by the tags of their components.
 *
 * <p>A reader skips components that it does not know and defaults those that are missing, so a
 * component can be added. The cluster's version keeps it unused until every reader knows it.
 */
public final class Codec {
  public static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
          .enable(SmileWriteFeature.CHECK_SHARED_STRING_VALUES)
          .enable(tools.jackson.databind.MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .annotationIntrospector(new TagIntrospector())
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }
}
