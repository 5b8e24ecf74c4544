package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.WholeGzipStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/** A text file that can be read from its start any number of times. */
record SourceFile(Path path, Charset encoding) {
  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final int BUFFER = 1 << 16;

  /** Bytes that are not text in this encoding fail the read, and are never replaced. */
  BufferedReader open() throws IOException {
    InputStream bytes = openBytes();
    try {
      var text = new BufferedReader(new InputStreamReader(bytes, encoding.newDecoder()), BUFFER);
      text.mark(1);
      if (text.read() != BYTE_ORDER_MARK) {
        text.reset();
      }
      return text;
    } catch (IOException failure) {
      bytes.close();
      throw failure;
    }
  }

  InputStream openBytes() throws IOException {
    InputStream bytes = Files.newInputStream(path);
    try {
      return Format.isGzipped(path) ? new WholeGzipStream(bytes, BUFFER) : bytes;
    } catch (IOException failure) {
      bytes.close();
      throw failure;
    }
  }

  /** This file, or a copy of it in {@code folder} if it has another encoding. */
  SourceFile asUtf8(Path folder) throws IOException {
    if (encoding.equals(UTF_8)) {
      return this;
    }
    Path copy = folder.resolve("utf-8");
    try (Reader from = open();
        Writer to = Files.newBufferedWriter(copy)) {
      from.transferTo(to);
    }
    return new SourceFile(copy, UTF_8);
  }
}
