package dev.factd.server.security;

import com.google.common.base.Ascii;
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
import java.util.Set;

/** The token of a call. Each check throws ACCESS_DENIED with the cause. Immutable. */
public final class Caller {
  /** The caller of a node without tokens. */
  public static final Caller ANONYMOUS =
      new Caller("anonymous", Set.of(Role.ADMIN), Scope.UNLIMITED);

  private static final int MAX_QUOTED_LENGTH = 200;

  final String name;
  final Scope scope;
  private final boolean isWriter;
  private final boolean isDeployer;

  Caller(String name, Set<Role> roles, Scope scope) {
    this.name = name;
    this.scope = scope;
    this.isWriter = roles.contains(Role.WRITER) || roles.contains(Role.ADMIN);
    this.isDeployer = roles.contains(Role.DEPLOYER) || roles.contains(Role.ADMIN);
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

  void checkWork(WorkRequest request) {
    request.getHello().getFunctionsList().forEach(offer -> checkFunction(offer.getFunction()));
  }

  RequestException createKeyDenial(String key) {
    return createDenial("prefixes", scope.prefixes(), key);
  }

  void checkEvidenceKey(String key) {
    if (!scope.includesEvidenceKey(key)) {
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
  }

  /**
   * Returns the write to submit. Only the root group can see staged changes, so a stage gets the
   * token's prefixes.
   */
  WriteRequest restrictWrite(WriteRequest request) {
    request.getChangesList().forEach(this::checkChange);
    request.getConditionsList().forEach(condition -> checkEvidenceKey(condition.getKey()));
    if (!request.hasStage()) {
      return request;
    }
    checkRole(isWriter, Role.WRITER, "a staged write");
    request.getStage().getPrefixesList().forEach(this::checkEvidenceKey);
    WriteRequest.Builder restricted = request.toBuilder();
    if (request.getStage().getPrefixesCount() == 0) {
      restricted.getStageBuilder().addAllPrefixes(scope.listEvidencePrefixes());
    }
    return restricted.build();
  }

  private void checkChange(Change change) {
    String key = ChangeKeys.getKey(change);
    switch (change.getChangeCase()) {
      case PUT, DELETE_EVIDENCE -> {
        checkRole(isWriter, Role.WRITER, "a change of evidence");
        if (!key.startsWith(SystemKeys.STAGE_PREFIX)) {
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
