package dev.factd.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseTest {
  @Test
  void archiveRunsANodeAndAWorkerBuiltOnItsSdk(@TempDir Path directory) throws Exception {
    try (Shell shell = new Shell(directory)) {
      String script =
          """
        mkdir 'with space'
        archive=$('%s/packaging/build-release' "$PWD")
        tar -xzf "$archive" -C 'with space' --strip-components 1
        ln -s "$PWD/with space/bin/factd" factd
        cp -R 'with space/sdk/.' '%s'
        cp -R 'with space/examples/java-worker' .
        mvn -q -B -f java-worker package

        ./factd cluster start --nodes 1
        source .factd/env
        "$JAVA_HOME/bin/java" -jar java-worker/target/pricing-worker.jar >&2 &
        LC_ALL=C ./factd put price/caf\u00e9 2.00 rate/EUR-USD 1.10
        LC_ALL=C ./factd define cost/caf\u00e9 cost caf\u00e9
        LC_ALL=C ./factd lookup cost/caf\u00e9 --wait 2m

        head -c 1048576 /dev/urandom > value
        ./factd put blob --value-file - < value
        ./factd get blob --raw | cmp - value
        ./factd export evidence --prefix blob | sed s/blob/copy/ | ./factd import - --format jsonl
        ./factd get copy --raw | cmp - value
        """
              .formatted(Shell.CHECKOUT, shell.getMavenRepository());
      String output = shell.runScript(directory, script).assertStatus(0).output();
      assertThat(output).containsPattern("cost/caf\u00e9  VALID  version \\d+  2.20\n");
    }
  }
}
