package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * A message's large arrays. They travel after it as they are, and it holds only their offsets and
 * lengths. The codec would pass them through its own small buffers, and copy them several times on
 * each side.
 */
final class Attachments {
  /** The key of the attribute through which one call's attachments reach the codec. */
  static final Object KEY = Attachments.class;

  private static final int SMALLEST_BYTES = 512;

  private final List<byte[]> arrays = new ArrayList<>();
  private long bytes;

  /** Writing needs an {@code Attachments} under the key, and reading the attached bytes. */
  static JacksonModule module() {
    return new SimpleModule()
        .addSerializer(byte[].class, new Detacher())
        .addDeserializer(byte[].class, new Attacher());
  }

  long bytes() {
    return bytes;
  }

  void writeTo(ByteBuf frame) {
    arrays.forEach(frame::writeBytes);
  }

  private static final class Detacher extends ValueSerializer<byte[]> {
    @Override
    public void serialize(byte[] array, JsonGenerator out, SerializationContext context) {
      if (array.length < SMALLEST_BYTES) {
        out.writeBinary(array);
      } else {
        Attachments attachments = (Attachments) context.getAttribute(KEY);
        out.writeNumber((attachments.bytes << Integer.SIZE) | array.length);
        attachments.arrays.add(array);
        attachments.bytes += array.length;
      }
    }
  }

  private static final class Attacher extends ValueDeserializer<byte[]> {
    @Override
    public byte[] deserialize(JsonParser in, DeserializationContext context) {
      if (in.currentToken() != JsonToken.VALUE_NUMBER_INT) {
        return in.getBinaryValue();
      }
      long place = in.getLongValue();
      ByteBuf attached = (ByteBuf) context.getAttribute(KEY);
      return ByteBufUtil.getBytes(attached, (int) (place >>> Integer.SIZE), (int) place);
    }
  }
}
