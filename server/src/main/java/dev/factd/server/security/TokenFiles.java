package dev.factd.server.security;

import static dev.factd.raft.storage.DurableFiles.PRIVATE_MODE;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The tokens of a credentials directory. {@code ROLE.token} or {@code ROLE-LABEL.token} has one.
 */
final class TokenFiles {
  private static final String SUFFIX = ".token";
  private static final int SECRET_BYTES = 32;

  private final CredentialsDirectory directory;

  TokenFiles(CredentialsDirectory directory) {
    this.directory = directory;
  }

  /** Returns the role of a token with this name. */
  static Optional<Role> findRole(String name) {
    return Role.findByName(Splitter.onPattern("[-.]").splitToList(name).getFirst());
  }

  Path getFile(String name) {
    return directory.resolve(name + SUFFIX);
  }

  void createToken(String name, Scope scope) throws IOException {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    String token = "factd_" + BaseEncoding.base64Url().omitPadding().encode(secret);
    directory.writeFile(getFile(name), token + scope.formatSuffix() + "\n", PRIVATE_MODE);
  }

  /** Creates the missing token of each role, and gives all hashes to the nodes' directories. */
  void publishTokens() throws IOException {
    for (Role role : Role.values()) {
      if (!Files.exists(getFile(role.getName()))) {
        createToken(role.getName(), Scope.UNLIMITED);
      }
    }
    String tokenHashes = hashTokens();
    for (Path nodeDirectory : directory.listNodeDirectories()) {
      directory.writeFile(
          nodeDirectory.resolve(NodeCredentials.TOKEN_HASH_FILE), tokenHashes, PRIVATE_MODE);
    }
  }

  private String hashTokens() throws IOException {
    StringBuilder text = new StringBuilder();
    Map<String, Path> filesByToken = new HashMap<>();
    for (Path file : directory.listFiles("*" + SUFFIX)) {
      String fileName = file.getFileName().toString();
      String name = fileName.substring(0, fileName.length() - SUFFIX.length());
      Role role =
          findRole(name)
              .orElseThrow(
                  () -> new IOException(file + " is not named ROLE.token or ROLE-LABEL.token"));
      String token = Files.readString(file).strip();
      if (!token.matches("\\p{Graph}{32,}")) {
        throw new IOException(file + " must hold one token of at least 32 ASCII characters");
      }
      // A node gives a token one line, so a copy would change the role of the original.
      Path original = filesByToken.put(token, file);
      if (original != null) {
        throw new IOException(
            original + " and " + file + " hold the same token; each needs its own");
      }
      text.append(TokenTable.formatLine(role, token, name));
    }
    return text.toString();
  }
}
