package io.tallow.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** The plug-in point for {@link RatisSender}. It is public because Ratis makes it by name. */
public final class RatisRpcType implements RpcType {
  private static final String KEY = "tallow.sender";

  static Parameters parameters(RatisSender sender) {
    var parameters = new Parameters();
    parameters.put(KEY, sender, RatisSender.class);
    return parameters;
  }

  @Override
  public String name() {
    return RatisRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(KEY, RatisSender.class);
  }
}
