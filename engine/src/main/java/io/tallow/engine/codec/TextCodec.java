package io.tallow.engine.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.memory.Scratch;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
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
  private static final long MOST_UNCHARGED = 64 << 10;

  /** A larger node may have written a dictionary that this one has no room to expand. */
  private static final int LONGEST_TO_EXPAND_WHOLE = 1 << 20;

  /** Marks the entries of a dictionary that are to be read. */
  private static final String WANTED = "";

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

  /** Returns the size that the texts have before compression. */
  public static int plainLength(ByteSource source) {
    source.getCount();
    return source.getCount();
  }

  /**
   * Fills a range with the first of the {@code newest} of {@code count} texts, and makes no more.
   */
  public static void decode(
      ByteSource source,
      int count,
      int newest,
      IntegerDecoder decoder,
      String[] texts,
      int from,
      int to) {
    String[] dictionary = new String[source.getCount()];
    int plainLength = source.getCount();
    int storedLength = source.getCount();
    int start = source.skip(storedLength);
    long[] indexes = new long[newest];
    decoder.decode(source, count, indexes, 0, newest);
    for (int i = 0; i < to - from; i++) {
      dictionary[(int) indexes[i]] = WANTED;
    }

    boolean isCompressed = storedLength < plainLength;
    if (isCompressed && plainLength > LONGEST_TO_EXPAND_WHOLE) {
      streamWanted(new ByteArrayInputStream(source.array(), start, storedLength), dictionary);
    } else if (isCompressed) {
      Scratch.charge(plainLength);
      byte[] plain = new byte[plainLength];
      Zstd.decompressByteArray(plain, 0, plainLength, source.array(), start, storedLength);
      readWanted(new ByteSource(plain, 0), dictionary);
      Scratch.refund(plainLength);
    } else {
      readWanted(new ByteSource(source.array(), start), dictionary);
    }
    for (int i = from; i < to; i++) {
      texts[i] = dictionary[(int) indexes[i - from]];
    }
  }

  private static void readWanted(ByteSource plain, String[] dictionary) {
    long uncharged = 0;
    for (int i = 0; i < dictionary.length; i++) {
      int length = plain.getCount();
      int start = plain.skip(length);
      if (dictionary[i] != null) {
        dictionary[i] = new String(plain.array(), start, length, UTF_8);
        uncharged += heapBytesOf(dictionary[i], length);
      }
      if (uncharged >= MOST_UNCHARGED || i == dictionary.length - 1) {
        Scratch.charge(uncharged);
        uncharged = 0;
      }
    }
  }

  private static void streamWanted(InputStream stored, String[] dictionary) {
    int end = dictionary.length;
    while (end > 0 && dictionary[end - 1] == null) {
      end--;
    }
    try (var plain =
        new DataInputStream(new BufferedInputStream(new ZstdInputStreamNoFinalizer(stored)))) {
      for (int i = 0; i < end; i++) {
        int length = readCount(plain);
        if (dictionary[i] == null) {
          plain.skipNBytes(length);
        } else {
          byte[] bytes = new byte[length];
          plain.readFully(bytes);
          dictionary[i] = new String(bytes, UTF_8);
          Scratch.charge(heapBytesOf(dictionary[i], length));
        }
      }
    } catch (IOException damage) {
      throw new TallowException(ErrorCode.CORRUPT, "stored texts cannot be read: " + damage);
    }
  }

  /** As {@link ByteSource#getCount} does. */
  private static int readCount(DataInputStream plain) throws IOException {
    byte piece = plain.readByte();
    return piece >= 0 ? piece : (piece & 0x7F) | readCount(plain) << 7;
  }

  /** Only ASCII is sure to take one byte a character. */
  private static long heapBytesOf(String text, int encodedLength) {
    return BYTES_PER_TEXT + (text.length() == encodedLength ? encodedLength : 2L * text.length());
  }
}
