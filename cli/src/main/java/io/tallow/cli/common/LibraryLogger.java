package io.tallow.cli.common;

import java.text.MessageFormat;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Passes a library's warnings to the node's log. The build has Caffeine call {@link #getLogger} in
 * place of {@link System#getLogger}, which opens every jar to look for a provider.
 */
public final class LibraryLogger implements System.Logger {
  private final String name;

  private LibraryLogger(String name) {
    this.name = name;
  }

  public static System.Logger getLogger(String name) {
    return new LibraryLogger(name);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean isLoggable(Level level) {
    return level == Level.WARNING || level == Level.ERROR;
  }

  @Override
  public void log(
      Level level, @Nullable ResourceBundle bundle, String message, @Nullable Throwable cause) {
    if (isLoggable(level)) {
      LoggerFactory.getLogger(name).warn(message, cause);
    }
  }

  @Override
  public void log(
      Level level, @Nullable ResourceBundle bundle, String format, Object @Nullable ... values) {
    log(level, values == null ? format : MessageFormat.format(format, values), (Throwable) null);
  }
}
