package io.tallow.transfer;

import io.tallow.model.bytes.WholeGzipStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/** A text file that can be read from its start any number of times. */
record SourceFile(Path path, Charset encoding) {
  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final int BUFFER = 1 << 16;

  /** Bytes that are not text in this encoding fail the read, and are never replaced. */
  BufferedReader open() throws IOException {
    InputStream bytes = Files.newInputStream(path);
    try {
      bytes = Format.isGzipped(path) ? new WholeGzipStream(bytes, BUFFER) : bytes;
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
}
