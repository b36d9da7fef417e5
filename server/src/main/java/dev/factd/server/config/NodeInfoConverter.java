package dev.factd.server.config;

import dev.factd.protocol.NodeInfo;
import dev.factd.transport.Addresses;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a node's description on the command line. */
public final class NodeInfoConverter implements ITypeConverter<NodeInfo> {
  public static final String SYNTAX = "ID=HOST:CLIENT_PORT:PEER_PORT[/ZONE[/MACHINE]]";

  private static final Pattern PATTERN =
      Pattern.compile(
          "(?<id>\\d{1,9})=(?<host>[\\w.-]{1,253}|\\[[\\p{XDigit}:.]{2,45}])"
              + ":(?<clientPort>\\d+):(?<peerPort>\\d+)"
              + "(?:/(?<zone>[\\w.-]*)(?:/(?<machine>[\\w.-]+))?)?");

  @Override
  public NodeInfo convert(String text) {
    try {
      return parseNode(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  static NodeInfo parseNode(String text) {
    Matcher matcher = PATTERN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not of the form " + SYNTAX);
    }
    return NodeInfo.newBuilder()
        .setId(Integer.parseInt(matcher.group("id")))
        .setClientAddress(formatAddress(matcher.group("host"), matcher.group("clientPort")))
        .setPeerAddress(formatAddress(matcher.group("host"), matcher.group("peerPort")))
        .setZone(Objects.requireNonNullElse(matcher.group("zone"), ""))
        .setMachine(Objects.requireNonNullElse(matcher.group("machine"), ""))
        .build();
  }

  private static String formatAddress(String host, String port) {
    return host + ":" + Addresses.parseAddress(host + ":" + port).getPort();
  }
}
