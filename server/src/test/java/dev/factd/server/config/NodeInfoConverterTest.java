package dev.factd.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import picocli.CommandLine.TypeConversionException;

class NodeInfoConverterTest {
  private static final String ALPHABET = "019=:/[].-_ aé\n";

  @Property(seed = "1")
  void nodeSurvivesFormattingAndParsing(@ForAll Random random) {
    int id = random.nextInt(1_000_000_000);
    String host = List.of("db-1.example.com", "192.0.2.1", "[::1]").get(random.nextInt(3));
    int clientPort = random.nextInt(1, 65_536);
    int peerPort = random.nextInt(1, 65_536);

    NodeInfo node =
        new NodeInfoConverter()
            .convert(id + "=" + host + ":" + clientPort + ":" + peerPort + "/a/b");

    assertThat(node)
        .isEqualTo(
            NodeInfo.newBuilder()
                .setId(id)
                .setClientAddress(host + ":" + clientPort)
                .setPeerAddress(host + ":" + peerPort)
                .setZone("a")
                .setMachine("b")
                .build());
  }

  @Property(seed = "2", tries = 5000)
  void mutatedTextIsParsedOrRejectedWithItsSyntax(@ForAll Random random) {
    StringBuilder text = new StringBuilder("12345678=[::1]:7400:7500/a/b");
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int index = random.nextInt(text.length());
      text.replace(
          index,
          index + random.nextInt(3),
          String.valueOf(ALPHABET.charAt(random.nextInt(ALPHABET.length()))));
    }
    try {
      assertThat(new NodeInfoConverter().convert(text.toString()).getPeerAddress())
          .matches(".+:[1-9]\\d{0,4}");
    } catch (TypeConversionException e) {
      assertThat(e).hasMessageContaining("HOST:");
    }
  }
}
