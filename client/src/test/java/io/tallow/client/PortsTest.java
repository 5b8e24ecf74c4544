package io.tallow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PortsTest {
  @Test
  void rangesDoNotOverlapThoughNothingListensOnThemYet() throws IOException {
    for (int round = 0; round < 50; round++) {
      List<Integer> ports = new ArrayList<>();
      for (int range = 0; range < 6; range++) {
        int first = Ports.freeRange(40);
        IntStream.range(first, first + 40).forEach(ports::add);
      }
      assertThat(ports).doesNotHaveDuplicates();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aPortInTheKernelsRangeIsKeptFromConnectionsButNotFromItsServer() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.freeRange(1, 1024));

    try (var outgoing = new Socket()) {
      assertThatThrownBy(() -> outgoing.bind(address)).isInstanceOf(BindException.class);
    }
    try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress());
        var client = new Socket(address.getAddress(), address.getPort())) {
      assertThat(client.isConnected()).isTrue();
    }
  }
}
