package dev.factd.server.http;

import static dev.factd.server.http.HttpException.createInvalidArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes the parts of a request's URL strictly, so that a typing error never changes a key. */
final class UrlDecoder {
  private UrlDecoder() {}

  static String decodePath(String rawPath) {
    return decodeComponent(rawPath.replace("+", "%2B"));
  }

  static Map<String, String> decodeQuery(String rawQuery, List<String> allowedNames) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : Splitter.on('&').omitEmptyStrings().split(rawQuery)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(pair);
      String name = decodeComponent(parts.getFirst());
      if (!allowedNames.contains(name)) {
        throw createInvalidArgument(
            "unknown query parameter '" + name + "'; expected one of " + allowedNames);
      }
      if (parts.size() < 2 || parameters.put(name, decodeComponent(parts.getLast())) != null) {
        throw createInvalidArgument("the query parameter '" + name + "' must have one value");
      }
    }
    return parameters;
  }

  /** The server reads a request line as ISO 8859-1, so each character of {@code raw} is a byte. */
  private static String decodeComponent(String raw) {
    ByteString bytes;
    try {
      bytes = ByteString.copyFrom(URLDecoder.decode(raw, ISO_8859_1), ISO_8859_1);
    } catch (IllegalArgumentException _) {
      throw createInvalidArgument("the URL has an invalid percent-encoding");
    }
    if (!bytes.isValidUtf8()) {
      throw createInvalidArgument("the URL is not valid UTF-8");
    }
    return bytes.toStringUtf8();
  }
}
