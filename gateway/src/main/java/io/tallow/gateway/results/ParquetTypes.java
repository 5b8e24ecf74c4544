package io.tallow.gateway.results;

import io.tallow.sql.api.ResultColumn;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** How a Parquet file declares a column. */
final class ParquetTypes {
  private ParquetTypes() {}

  static Type physical(FileType type) {
    return switch (type) {
      case BOOLEAN -> Type.BOOLEAN;
      case INT32, DATE -> Type.INT32;
      case INT64, UINT64, TIME, INSTANT, LOCAL_TIMESTAMP -> Type.INT64;
      case FLOAT -> Type.FLOAT;
      case DOUBLE -> Type.DOUBLE;
      case TEXT -> Type.BYTE_ARRAY;
    };
  }

  static SchemaElement elementOf(ResultColumn column) {
    FileType type = FileType.of(column.type());
    var element = new SchemaElement(column.name());
    element.setType(physical(type)).setRepetition_type(FieldRepetitionType.OPTIONAL);
    TimeUnit nanos = TimeUnit.NANOS(new NanoSeconds());
    return switch (type) {
      case BOOLEAN, INT32, INT64, FLOAT, DOUBLE -> element;
      case UINT64 ->
          element
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Long.SIZE, false)))
              .setConverted_type(ConvertedType.UINT_64);
      case TEXT ->
          element
              .setLogicalType(LogicalType.STRING(new StringType()))
              .setConverted_type(ConvertedType.UTF8);
      case DATE ->
          element
              .setLogicalType(LogicalType.DATE(new DateType()))
              .setConverted_type(ConvertedType.DATE);
      case TIME -> element.setLogicalType(LogicalType.TIME(new TimeType(false, nanos)));
      case INSTANT, LOCAL_TIMESTAMP ->
          element.setLogicalType(
              LogicalType.TIMESTAMP(new TimestampType(type == FileType.INSTANT, nanos)));
    };
  }
}
