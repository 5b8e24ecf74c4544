package io.tallow.cli.admin;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a backup's folder. As a path, {@code s3://bucket/x} would be a local folder "s3:". */
final class FolderConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) {
    if (text.matches("(?s)[^/]+:/.*")) {
      throw new TypeConversionException(
          "backups are kept in folders, not at URLs or on other hosts; mount the storage on every"
              + " coordinator and storage node, and give that path");
    }
    return Path.of(text).toAbsolutePath();
  }
}
