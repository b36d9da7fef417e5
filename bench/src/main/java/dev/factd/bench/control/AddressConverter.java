package dev.factd.bench.control;

import com.google.common.net.HostAndPort;
import picocli.CommandLine;

/** Parses HOST:PORT. */
public final class AddressConverter implements CommandLine.ITypeConverter<HostAndPort> {
  @Override
  public HostAndPort convert(String value) {
    HostAndPort address = HostAndPort.fromString(value);
    if (!address.hasPort()) {
      throw new CommandLine.TypeConversionException("expected HOST:PORT, got " + value);
    }
    return address;
  }
}
