import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints the rollout bucket of each key in the file that its argument names. */
public class BucketPrinter {
  public static void main(String[] arguments) throws IOException {
    for (String key : Files.readAllLines(Path.of(arguments[0]))) {
      System.out.println(Hashing.farmHashFingerprint64().hashString(key, UTF_8).asLong() >>> 54);
    }
  }
}
