package io.tallow.model.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollupQueryTest {
  private static final Expression TIME = new Expression.Column(0, ValueType.TIMESTAMP);
  private static final Expression.Bucket BUCKET = new Expression.Bucket(TIME, 1000, 7);

  @Test
  void aStoredQueryStaysReadable() {
    Expression filter =
        Expression.Call.of(
            Operation.IN,
            ValueType.BOOLEAN,
            new Expression.Column(1, ValueType.TEXT),
            Expression.Constant.of("é"),
            Expression.Constant.nullOf(ValueType.TEXT));
    var query =
        new RollupQuery(
            BUCKET,
            BUCKET,
            filter,
            List.of(new Aggregate(Aggregate.Function.LAST, Expression.Constant.of(0.5), TIME)));
    String stored =
        "BglUSU1FU1RBTVABCVRJTUVTVEFNUADoAwAAAAAAAAcAAAAAAAAABglUSU1FU1RBTVABCVRJTUVTVEFNUADoAwAAAAAAAAcAAAAAAAAABQdCT09MRUFOAklOAwEEVEVYVAEEBFRFWFQB6QECBFRFWFQBBExBU1QDBkRPVUJMRQAAAAAAAOA/AQlUSU1FU1RBTVAA";

    assertThat(query.encode()).isEqualTo(stored);
    assertThat(RollupQuery.decode(stored)).isEqualTo(query);
  }

  @Test
  void bucketsAreCutAtTheEndsOfTime() {
    var query = new RollupQuery(BUCKET, BUCKET, null, List.of());

    assertThat(query.bucketStart(6)).isEqualTo(-993);
    assertThat(query.bucketEnd(6)).isEqualTo(6);
    assertThat(query.bucketStart(Long.MIN_VALUE + 1)).isEqualTo(Long.MIN_VALUE);
    assertThat(query.bucketEnd(Long.MAX_VALUE - 1)).isEqualTo(Long.MAX_VALUE);
  }
}
