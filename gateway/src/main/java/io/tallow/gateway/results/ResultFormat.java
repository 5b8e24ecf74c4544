package io.tallow.gateway.results;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import org.jspecify.annotations.Nullable;

/** The values of the parameter {@code format}. */
public enum ResultFormat {
  JSON("application/json"),
  CSV("text/csv; charset=utf-8"),
  PARQUET("application/vnd.apache.parquet"),
  ARROW("application/vnd.apache.arrow.stream");

  private final String mediaType;

  ResultFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public static ResultFormat named(@Nullable String name) {
    if (name == null) {
      return JSON;
    }
    for (ResultFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw new TallowException(
        ErrorCode.INVALID_VALUE, "the parameter 'format' must be json, csv, parquet or arrow");
  }

  public String mediaType() {
    return mediaType;
  }
}
