package dev.factd.core.placement;

import static dev.factd.core.placement.TestLayouts.addNode;
import static dev.factd.core.placement.TestLayouts.createLayout;
import static dev.factd.core.placement.TestLayouts.createNode;
import static dev.factd.core.placement.TestLayouts.removeNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipChangesTest {
  @Test
  void replacementMayReuseTheAddressesAndIsSafeToRepeat() {
    ChangeMembershipRequest request =
        ChangeMembershipRequest.newBuilder()
            .setRemove(2)
            .setAdd(createNode(2, "", "").toBuilder().setId(3))
            .build();
    ClusterLayout layout =
        MembershipChanges.applyRequest(createLayout(3, 2), request).orElseThrow();
    assertThat(layout.getLeavingNodesList()).containsExactly(2);
    assertThat(MembershipChanges.applyRequest(layout, request)).isEmpty();
    assertThat(MembershipChanges.applyRequest(LayoutPlanner.computeFinalLayout(layout), request))
        .isEmpty();
  }

  @Test
  void refusesToRemoveAnUnknownNodeOrOneThatIsNeeded() {
    ClusterLayout layout = removeNode(createLayout(4, 2), 0);
    assertThatThrownBy(() -> removeNode(layout, 9)).hasMessageContaining("node 9 is not among");
    assertThatThrownBy(() -> removeNode(layout, 1))
        .hasMessageContaining("would leave 2 nodes for 3 replicas");
  }

  @Test
  void refusesToReplaceANeededNodeWithAMember() {
    ChangeMembershipRequest request =
        ChangeMembershipRequest.newBuilder().setRemove(2).setAdd(createNode(1, "", "")).build();

    assertThatThrownBy(() -> MembershipChanges.applyRequest(createLayout(3, 2), request))
        .hasMessageContaining("would leave 2 nodes for 3 replicas");
  }

  @Test
  void recoveryCancelsARemovalOnlyIfTooFewNodesWouldRemain() {
    ClusterLayout layout = removeNode(createLayout(5, 2), 2);

    ClusterLayout recovered = MembershipChanges.dropLostNodes(layout, Set.of(0, 1, 2), List.of(2));
    assertThat(recovered.getLeavingNodesList()).isEmpty();

    recovered = MembershipChanges.dropLostNodes(layout, Set.of(0, 1, 2, 3), List.of(2));
    assertThat(recovered.getLeavingNodesList()).containsExactly(2);
  }

  @Test
  void refusesANodeAboveTheLimit() {
    ClusterLayout layout = addNode(createLayout(1023, 2), createNode(1023, "", ""));
    assertThatThrownBy(() -> addNode(layout, createNode(1024, "", "")))
        .hasMessageContaining("the limit is 1024 nodes");
  }

  @ParameterizedTest
  @CsvSource({
    "0,  new:1,     new:2,   '',  ids are not reused",
    "1,  new:1,     new:2,   '',  node 1 already exists",
    "7,  new:1,     host2:2, '',  node 2 already has the address host2:2",
    "7,  new,       new:2,   '',  must be HOST:PORT",
    "7,  new:70000, new:2,   '',  must be HOST:PORT",
    "7,  new:1,     new:1,   '',  must differ",
    "7,  [::1]:1,   new:2,   a b, add.zone",
    "-1, new:1,     new:2,   '',  add.id"
  })
  void refusesAnInvalidNode(
      int id, String clientAddress, String peerAddress, String zone, String expectedMessage) {
    ClusterLayout layout = LayoutPlanner.computeFinalLayout(removeNode(createLayout(4, 2), 0));
    NodeInfo node =
        createNode(id, zone, "").toBuilder()
            .setClientAddress(clientAddress)
            .setPeerAddress(peerAddress)
            .build();
    assertThatThrownBy(() -> addNode(layout, node)).hasMessageContaining(expectedMessage);
  }
}
