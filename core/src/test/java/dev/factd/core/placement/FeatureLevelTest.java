package dev.factd.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.ChangeMembershipRequest;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private final ClusterLayout layout = TestLayouts.createLayout(3, 1);

  @Test
  void raiseNeedsTheSupportOfEveryNode() {
    assertThatThrownBy(() -> FeatureLevel.checkCanRaise(layout, 1, id -> id == 2 ? 0 : 1))
        .hasMessageContaining("the nodes [2] are down, or their release lacks feature level 1");
    assertThatThrownBy(() -> FeatureLevel.checkCanRaise(layout, -1, _ -> 1))
        .hasMessageContaining("4294967295");
    assertThatCode(() -> FeatureLevel.checkCanRaise(layout, 1, _ -> 2)).doesNotThrowAnyException();
  }

  @Test
  void levelNeverDecreases() {
    ChangeMembershipRequest.Builder request = ChangeMembershipRequest.newBuilder();

    ClusterLayout raised =
        MembershipChanges.applyRequest(layout, request.setFeatureLevel(2).build()).orElseThrow();

    assertThat(raised.getFeatureLevel()).isEqualTo(2);
    assertThat(MembershipChanges.applyRequest(raised, request.setFeatureLevel(1).build()))
        .isEmpty();
    assertThatCode(() -> FeatureLevel.checkCanRaise(raised, 2, _ -> 0)).doesNotThrowAnyException();
  }
}
