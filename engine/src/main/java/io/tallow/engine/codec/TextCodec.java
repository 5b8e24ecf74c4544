package io.tallow.engine.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Stores texts as a dictionary, compressed with Zstandard when that pays, and a sequence of indexes
 * into it. A dictionary starts with its number of texts and its plain length.
 */
public final class TextCodec {
  private static final int SHORTEST_TO_COMPRESS = 128;
  private static final int LEVEL = 3;
  private static final long BYTES_PER_TEXT = 48;

  private TextCodec() {}

  /** Encodes a range of at least one text, and returns the dictionary's plain length. */
  public static int encode(
      String[] texts, int from, int to, IntegerEncoder encoder, ByteSink sink) {
    Map<String, Integer> known = new HashMap<>();
    ByteSink dictionary = new ByteSink(64);
    long[] indexes = new long[to - from];
    for (int i = from; i < to; i++) {
      Integer index = known.get(texts[i]);
      if (index == null) {
        index = known.size();
        known.put(texts[i], index);
        byte[] bytes = texts[i].getBytes(UTF_8);
        dictionary.putSized(bytes, 0, bytes.length);
      }
      indexes[i - from] = index;
    }
    byte[] plain = dictionary.toArray();
    byte[] packed = plain.length < SHORTEST_TO_COMPRESS ? plain : Zstd.compress(plain, LEVEL);
    byte[] stored = packed.length < plain.length ? packed : plain;
    sink.putUnsigned(known.size());
    sink.putUnsigned(plain.length);
    sink.putSized(stored, 0, stored.length);
    encoder.encode(indexes, 0, indexes.length, sink);
    return plain.length;
  }

  /** Fills a range with the newest of {@code count} texts, as {@link IntegerDecoder} does. */
  public static void decode(
      ByteSource source, int count, IntegerDecoder decoder, String[] texts, int from, int to) {
    String[] dictionary = readDictionary(source);
    long[] indexes = new long[to - from];
    decoder.decode(source, count, indexes, 0, indexes.length);
    for (int i = from; i < to; i++) {
      texts[i] = dictionary[(int) indexes[i - from]];
    }
  }

  private static String[] readDictionary(ByteSource source) {
    String[] dictionary = new String[source.getCount()];
    int plainLength = source.getCount();
    int storedLength = source.getCount();
    // The plain bytes, and strings that take two bytes a character at worst.
    Scratch.charge(3L * plainLength + BYTES_PER_TEXT * dictionary.length);
    int start = source.skip(storedLength);
    ByteSource plain = new ByteSource(source.array(), start);
    if (storedLength < plainLength) {
      byte[] stored = Arrays.copyOfRange(source.array(), start, start + storedLength);
      plain.moveTo(Zstd.decompress(stored, plainLength), 0);
    }
    long unused = plainLength;
    for (int i = 0; i < dictionary.length; i++) {
      int length = plain.getCount();
      dictionary[i] = new String(plain.array(), plain.skip(length), length, UTF_8);
      unused += dictionary[i].length() == length ? length : 0;
    }
    Scratch.refund(unused);
    return dictionary;
  }
}
