package io.tallow.cli.admin;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads where backups are kept. As a path, {@code gs://bucket/x} would be a local folder "gs:". */
final class FolderConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    if (text.startsWith("s3://")) {
      return text;
    }
    if (text.matches("(?s)[^/]+:/.*")) {
      throw new TypeConversionException(
          "backups are kept in folders or at s3://BUCKET/PREFIX, not at other URLs or on other hosts; mount the storage on every"
              + " coordinator and storage node, and give that path");
    }
    return Path.of(text).toAbsolutePath().toString();
  }
}
