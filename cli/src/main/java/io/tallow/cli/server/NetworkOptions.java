package io.tallow.cli.server;

import io.tallow.cli.common.Units;
import io.tallow.wire.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Where a machine's nodes listen, and where they find the coordinators. */
public final class NetworkOptions {
  public static final String LOOPBACK = "127.0.0.1";
  public static final String RACK = "--rack";

  /** An unset variable in a script would otherwise put all hosts in one nameless rack. */
  static final class ToRack implements ITypeConverter<String> {
    @Override
    public String convert(String name) {
      if (name.isBlank()) {
        throw new TypeConversionException("a rack needs a name");
      }
      return name.strip();
    }
  }

  @Option(
      names = "--address",
      paramLabel = "HOST",
      description =
          "The name or IP address by which others reach this machine. Default: 127.0.0.1.")
  String address = LOOPBACK;

  @Option(
      names = "--listen",
      paramLabel = "IP",
      description =
          "The interface to listen on. Default: --address if that is an IP address or localhost, else all.")
  @Nullable String listen;

  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Units.ToPort.class,
      description = "The first port to use. Default: 4000.")
  int port = 4000;

  @Option(
      names = "--host",
      paramLabel = "LABEL",
      description = "The failure domain. No two copies share one. Default: --address.")
  @Nullable String host;

  @Option(
      names = RACK,
      paramLabel = "NAME",
      converter = ToRack.class,
      description =
          "The hosts that may fail together. With three racks or more, no two copies share one.")
  @Nullable String rack;

  @Option(
      names = "--coordinators",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = Units.ToAddress.class,
      description = "One or three coordinators, in the same order and spelling on every node.")
  List<Address> coordinators = new ArrayList<>();

  public String address() {
    return address;
  }

  public int port() {
    return port;
  }

  public String host() {
    return Objects.requireNonNullElse(host, address);
  }

  public @Nullable String rack() {
    return rack;
  }

  /** A machine often resolves its own name to loopback, where nobody else would reach it. */
  public String listen() {
    if (listen != null) {
      return listen;
    }
    return address.matches("localhost|[0-9.]+|.*:.*") ? address : "0.0.0.0";
  }

  /** Returns the coordinators, or refuses a list that cannot form a group. */
  public List<Address> coordinators() {
    int count = coordinators.size();
    if ((count != 1 && count != 3) || Set.copyOf(coordinators).size() != count) {
      throw new IllegalArgumentException(
          "--coordinators needs one or three different addresses, as in db1:4100,db2:4100,db3:4100");
    }
    if (address.equals("0.0.0.0")) {
      throw new IllegalArgumentException(
          "others cannot reach --address 0.0.0.0; give this machine's name");
    }
    return List.copyOf(coordinators);
  }
}
