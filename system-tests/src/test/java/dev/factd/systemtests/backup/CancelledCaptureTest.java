package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.BackupGrpc;
import dev.factd.protocol.CaptureRequest;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.FileInputStream;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CancelledCaptureTest {
  private static final int READ_BYTES = 64 << 10;

  /** The scratch file is a FIFO, so the test's reads set the speed of the capture's writes. */
  @Test
  void retryIsAcceptedSoonAfterASlowCaptureWasCancelled(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startCluster(LocalCluster.builder(directory).setNodeCount(1));
        FactdClient client = FactdClient.connect(createOptions(cluster))) {
      Backups.putRandomEvidence(client, 8 << 20);
      Path scratchFile = cluster.getNode(0).getDataDirectory().resolve("scratch/backup-root");
      assertThat(new ProcessBuilder("mkfifo", scratchFile.toString()).start().waitFor()).isZero();
      ManagedChannel channel =
          Grpc.newChannelBuilder(
                  cluster.getNode(0).getEndpoint(), InsecureChannelCredentials.create())
              .build();
      var stub = BackupGrpc.newBlockingV2Stub(channel).withDeadlineAfter(TIMEOUT);
      var capture = stub.capture(CaptureRequest.getDefaultInstance());
      assertThat(capture.read()).isNotNull();
      try (InputStream input = new FileInputStream(scratchFile.toFile())) {
        assertThat(input.read()).isNotNegative();
        // The node opens the path again after its last write, which must not block.
        Files.move(Files.createFile(directory.resolve("empty")), scratchFile, ATOMIC_MOVE);

        capture.cancel("the attempt has failed on another node", null);
        for (int count = 0; count < 20; count++) {
          var _ = input.readNBytes(new byte[READ_BYTES], 0, READ_BYTES);
          Thread.sleep(50);
        }

        Status.Code code = startCapture(stub);
        assertThat(code).isIn(Status.Code.OK, Status.Code.RESOURCE_EXHAUSTED);
        assertThat(code).isEqualTo(Status.Code.OK);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static Status.Code startCapture(BackupGrpc.BackupBlockingV2Stub stub)
      throws InterruptedException {
    try {
      var _ = stub.capture(CaptureRequest.getDefaultInstance()).read();
      return Status.Code.OK;
    } catch (StatusException e) {
      return e.getStatus().getCode();
    }
  }
}
