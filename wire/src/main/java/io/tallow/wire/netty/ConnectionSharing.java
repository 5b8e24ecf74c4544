package io.tallow.wire.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;

/** Hands the connections that a port accepts to other loops in turn, once its own has enough. */
final class ConnectionSharing extends ChannelInboundHandlerAdapter {
  /** A small cluster's requests cross no thread. */
  static final int KEPT = 64;

  private volatile List<NettyNetwork> helpers = List.of();
  private int kept;
  private int turn;

  void setHelpers(List<NettyNetwork> networks) {
    helpers = networks;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    List<NettyNetwork> takers = helpers;
    if (kept < KEPT || takers.isEmpty()) {
      kept++;
      context.fireChannelRead(channel);
      channel.closeFuture().addListener(_ -> kept--);
      return;
    }

    turn = (turn + 1) % takers.size();
    NettyNetwork helper = takers.get(turn);
    channel.pipeline().addLast(helper.acceptor());
    Sockets.adopt(channel, helper.loop());
  }
}
