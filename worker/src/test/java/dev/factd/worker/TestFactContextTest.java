package dev.factd.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class TestFactContextTest {
  private final TestFactContext context = new TestFactContext("label/lamp", "lamp");

  private static String computeLabel(FactContext context) {
    String product = context.getParameters().toStringUtf8();
    String name =
        context.readEvidence("name/" + product).map(ByteString::toStringUtf8).orElse(product);
    return name + ": " + context.readFact("quote/" + product).toStringUtf8();
  }

  @Test
  void functionReadsItsInputsAndAbsentEvidenceIsADependency() {
    assertThat(computeLabel(context.putFact("quote/lamp", "54"))).isEqualTo("lamp: 54");
    assertThat(context.getEvidenceDependencies()).containsExactly("name/lamp");
    assertThat(context.getFactDependencies()).containsExactly("quote/lamp");
    assertThat(computeLabel(context.putEvidence("name/lamp", "Lamp"))).isEqualTo("Lamp: 54");
  }

  @Test
  void evidenceDoesNotStandInForAFactWithTheSameKey() {
    assertThatThrownBy(() -> computeLabel(context.putEvidence("quote/lamp", "54")))
        .isInstanceOf(LeaseEndedError.class)
        .hasMessageContaining("quote/lamp");
  }
}
