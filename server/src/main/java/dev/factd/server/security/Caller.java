package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.Optional;

/** The token of a call. Each check throws ACCESS_DENIED with the cause. Immutable. */
public final class Caller {
  /** The caller of a node without tokens. */
  public static final Caller ANONYMOUS = new Caller("anonymous", "", Role.ADMIN, Scope.UNLIMITED);

  private static final int MAX_QUOTED_LENGTH = 200;

  final String name;
  final Scope scope;
  private final String tokenHash;
  private final boolean isWriter;
  private final boolean isDeployer;

  Caller(String name, String tokenHash, Role role, Scope scope) {
    this.tokenHash = tokenHash;
    this.name = name;
    this.scope = scope;
    this.isWriter = role == Role.WRITER || role == Role.ADMIN;
    this.isDeployer = role == Role.DEPLOYER || role == Role.ADMIN;
  }

  /** Whether the token may look up every fact. */
  boolean hasAllKeys() {
    return scope.prefixes().isEmpty();
  }

  boolean hasKey(String factKey) {
    return scope.includesKey(factKey);
  }

  /** Checks the key of a fact, or a prefix of such keys. */
  void checkKey(String key) {
    if (!scope.includesKey(key)) {
      throw createKeyDenial(key);
    }
  }

  public void checkSubscription(String subscription) {
    if (!scope.includesSubscription(subscription)) {
      throw createDenial("subscriptions", scope.subscriptions(), subscription);
    }
  }

  void checkConsume(ConsumeRequest request) {
    if (request.hasHello()) {
      checkSubscription(request.getHello().getSubscription());
    }
  }

  /** The subscription may have been created by another token. */
  void checkSubscriptionPrefix(String prefix) {
    if (!scope.includesKey(prefix)) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_ACCESS_DENIED,
          "the subscription has the prefix '%s', but token %s is limited to the prefixes %s"
              .formatted(Ascii.truncate(prefix, MAX_QUOTED_LENGTH, "..."), name, scope.prefixes()));
    }
  }

  /** Whether this token may read every fact that {@code other} may. */
  public boolean hasAllKeysOf(Caller other) {
    return hasAllKeys()
        || (!other.hasAllKeys() && other.scope.prefixes().stream().allMatch(scope::includesKey));
  }

  void checkWork(WorkRequest request) {
    request.getHello().getFunctionsList().forEach(offer -> checkFunction(offer.getFunction()));
    request.getResume().getFunctionsList().forEach(offer -> checkFunction(offer.getFunction()));
  }

  RequestException createKeyDenial(String key) {
    return createDenial("prefixes", scope.prefixes(), key);
  }

  /** The parts of stages hold other tokens' changes, so no prefix includes them. */
  boolean hasEvidenceKey(String key) {
    return hasAllKeys()
        || (scope.includesEvidenceKey(key) && !key.startsWith(SystemKeys.STAGE_PREFIX));
  }

  void checkEvidenceKey(String key) {
    if (!hasEvidenceKey(key)) {
      throw createKeyDenial(key);
    }
  }

  void checkFunction(String function) {
    if (!scope.includesFunction(function)) {
      throw createDenial("functions", scope.functions(), function);
    }
  }

  void checkDefinition(Definition definition) {
    checkRole(isWriter, Role.WRITER, "a definition");
    checkKey(definition.getKey());
    checkFunction(definition.getFunction());
    if (!hasAllKeys() && scope.functions().isEmpty()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_ACCESS_DENIED,
          "token %s has --prefix and no --function, so it cannot define facts: a function can read any key"
              .formatted(name));
    }
  }

  /**
   * Returns the write to submit. With prefixes, a token has stage ids of its own, so it reaches no
   * part of another token. Its stage also gets the prefixes, which the root group applies.
   */
  WriteRequest restrictWrite(WriteRequest request) {
    request.getChangesList().forEach(this::checkChange);
    request.getConditionsList().forEach(condition -> checkEvidenceKey(condition.getKey()));
    if (request.hasStage()) {
      checkRole(isWriter, Role.WRITER, "a staged write");
      request.getStage().getPrefixesList().forEach(this::checkEvidenceKey);
    }
    if (hasAllKeys()
        || (!request.hasStage()
            && request.getChangesList().stream().allMatch(change -> findPart(change).isEmpty()))) {
      return request;
    }
    WriteRequest.Builder restricted = request.toBuilder().clearChanges();
    request.getChangesList().forEach(change -> restricted.addChanges(mapPartKey(change)));
    if (request.hasStage()) {
      restricted.getStageBuilder().setId(mapStageId(request.getStage().getId()));
      if (request.getStage().getPrefixesCount() == 0) {
        restricted.getStageBuilder().addAllPrefixes(scope.listEvidencePrefixes());
      }
    }
    return restricted.build();
  }

  /** Checks what the prefixes of a stage cannot exclude. */
  void checkStagedChanges(List<Change> changes) {
    if (!hasAllKeys()) {
      changes.forEach(change -> checkEvidenceKey(ChangeKeys.getKey(change)));
    }
  }

  /** Returns the part that {@code change} deletes, or puts with a time to live. */
  private static Optional<SystemKeys.StagePart> findPart(Change change) {
    return change.getPut().hasTtlMs() || change.hasDeleteEvidence()
        ? SystemKeys.parseStageKey(ChangeKeys.getKey(change))
        : Optional.empty();
  }

  private Change mapPartKey(Change change) {
    return findPart(change)
        .map(part -> SystemKeys.getStageKey(mapStageId(part.stageId()), part.index()))
        .map(
            key ->
                change.hasPut()
                    ? change.toBuilder().setPut(change.getPut().toBuilder().setKey(key)).build()
                    : change.toBuilder().setDeleteEvidence(key).build())
        .orElse(change);
  }

  private long mapStageId(long stageId) {
    return Hashing.sha256()
        .newHasher()
        .putString(tokenHash, UTF_8)
        .putLong(stageId)
        .hash()
        .asLong();
  }

  private void checkChange(Change change) {
    String key = ChangeKeys.getKey(change);
    switch (change.getChangeCase()) {
      case PUT, DELETE_EVIDENCE -> {
        checkRole(isWriter, Role.WRITER, "a change of evidence");
        if (findPart(change).isEmpty()) {
          checkEvidenceKey(key);
        }
      }
      case REDEFINE_FACT -> checkDefinition(change.getRedefineFact());
      case INVALIDATE_FACT, DELETE_FACT, SET_HOLD_POLICY -> {
        checkRole(isWriter, Role.WRITER, "this change");
        checkKey(key);
      }
      case SET_FUNCTION_VERSION, CHANGE_ROLLOUT -> {
        checkRole(isDeployer, Role.DEPLOYER, "a change of a function's version");
        checkFunction(key);
      }
      case CHANGE_NOT_SET -> {} // The node refuses it.
    }
  }

  private void checkRole(boolean hasRole, Role role, String subject) {
    if (!hasRole) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_ACCESS_DENIED,
          "%s requires the role %s, which token %s lacks".formatted(subject, role.getName(), name));
    }
  }

  private RequestException createDenial(String kind, List<String> limits, String value) {
    return new RequestException(
        ErrorCode.ERROR_CODE_ACCESS_DENIED,
        "'%s' is not permitted: token %s is limited to the %s %s"
            .formatted(Ascii.truncate(value, MAX_QUOTED_LENGTH, "..."), name, kind, limits));
  }
}
