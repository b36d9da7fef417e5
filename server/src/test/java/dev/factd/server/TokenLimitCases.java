package dev.factd.server;

import static dev.factd.server.TokenLimitCases.Limit.FUNCTION;
import static dev.factd.server.TokenLimitCases.Limit.PREFIX;
import static dev.factd.server.TokenLimitCases.Limit.SUBSCRIPTION;
import static dev.factd.server.security.Role.ADMIN;
import static dev.factd.server.security.Role.DEPLOYER;
import static dev.factd.server.security.Role.READER;
import static dev.factd.server.security.Role.SUBSCRIBER;
import static dev.factd.server.security.Role.WORKER;
import static dev.factd.server.security.Role.WRITER;

import dev.factd.server.security.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Requests for each gRPC method and HTTP route, and the limits of a token that confine each. In a
 * request, PREFIX/, FUNCTION and SUBSCRIPTION stand for names inside or outside the limit, and FEED
 * for a subscription with the prefix PREFIX/.
 */
final class TokenLimitCases {
  enum Limit {
    PREFIX,
    FUNCTION,
    SUBSCRIPTION
  }

  /**
   * @param endpoint as {@link RawClient} lists it
   * @param suffix the rest of a route's path, and its query
   * @param request the text format of a message, or an HTTP body
   * @param limits a name outside one of these causes a denial
   */
  record Case(String endpoint, Role role, String suffix, String request, Set<Limit> limits) {
    boolean isHttp() {
      return endpoint.contains(" ");
    }

    /** A token with a prefix may do that only if it also has a function. */
    boolean definesFact() {
      return role == WRITER && limits.contains(FUNCTION);
    }

    @Override
    public String toString() {
      return endpoint + suffix + " " + request;
    }
  }

  private static final String DEFINITION = "{key: 'PREFIX/new' function: 'FUNCTION'}";
  private static final String JSON_DEFINITION = "{'key':'PREFIX/new','function':'FUNCTION'}";

  final List<Case> cases = new ArrayList<>();

  TokenLimitCases() {
    addWriteMethod("Write", "%s");
    addWriteMethod("StreamWrites", "requests {%s}");
    addOtherMethods();
    addRoutes();
  }

  private void addWriteMethod(String method, String format) {
    for (String write :
        List.of(
            "changes {put {key: 'PREFIX/new'}}",
            "changes {delete_evidence: 'PREFIX/new'}",
            "changes {delete_evidence: 'factd/guard/PREFIX/'}",
            "changes {invalidate_fact: 'PREFIX/new'}",
            "changes {delete_fact: 'PREFIX/new'}",
            "changes {set_hold_policy {prefix: 'PREFIX/'}}",
            "changes {put {key: 'in/new'}} conditions {key: 'PREFIX/record'}",
            "stage {id: 1 part_count: 1 prefixes: 'PREFIX/'}")) {
      addMethod(method, WRITER, format.formatted(write), PREFIX);
    }
    addMethod(
        method,
        WRITER,
        format.formatted("changes {redefine_fact " + DEFINITION + "}"),
        PREFIX,
        FUNCTION);
    for (String change :
        List.of(
            "set_function_version {function: 'FUNCTION' version: 1}",
            "change_rollout {function: 'FUNCTION' action: ROLLOUT_ACTION_ABORT}")) {
      addMethod(method, DEPLOYER, format.formatted("changes {" + change + "}"), FUNCTION);
    }
  }

  private void addOtherMethods() {
    addMethod("Get", READER, "keys: 'PREFIX/record'", PREFIX);
    addMethod("Define", WRITER, "definitions " + DEFINITION, PREFIX, FUNCTION);
    addMethod("Lookup", READER, "keys: 'PREFIX/fact'", PREFIX);
    addMethod("Lookup", WRITER, "keys: 'in/new' definitions " + DEFINITION, PREFIX, FUNCTION);
    addMethod("StreamLookups", READER, "keys: 'PREFIX/fact'", PREFIX);
    addMethod("Explain", READER, "key: 'PREFIX/fact'", PREFIX);
    addMethod("ListFacts", READER, "prefix: 'PREFIX/' function: 'FUNCTION'", PREFIX);
    addMethod("ScanFacts", READER, "prefix: 'PREFIX/'");
    addMethod("ScanFacts", READER, "prefix: 'PREFIX/' subscription: 'FEED'");
    addMethod("ScanEvidence", READER, "prefix: 'PREFIX/'");
    addMethod("WaitForRepairs", READER, "revision: 1 keys {key: 'PREFIX/record'}");
    addMethod("GetRollout", READER, "function: 'FUNCTION'");
    addMethod("Work", WORKER, "hello {functions {function: 'FUNCTION' version: 9}}", FUNCTION);
    addMethod(
        "Subscribe", SUBSCRIBER, "name: 'SUBSCRIPTION' prefix: 'PREFIX/'", PREFIX, SUBSCRIPTION);
    addMethod("Unsubscribe", SUBSCRIBER, "name: 'SUBSCRIPTION'", SUBSCRIPTION);
    addMethod("Consume", SUBSCRIBER, "hello {subscription: 'FEED'}", PREFIX, SUBSCRIPTION);
    addMethod(
        "factd.v1.Gateway/AcknowledgeEvent",
        SUBSCRIBER,
        "subscription: 'SUBSCRIPTION'",
        SUBSCRIPTION);
    addMethod("CreateRequestId", SUBSCRIBER, "");
    for (String method :
        List.of(
            "ListFunctions",
            "ListWorkers",
            "GetTopology",
            "GetNodeStatus",
            "factd.v1.Gateway/GetNodeOverview",
            "grpc.health.v1.Health/Check",
            "grpc.health.v1.Health/Watch",
            RawClient.REFLECTION_METHOD)) {
      addMethod(method, READER, "");
    }
    for (String method :
        List.of(
            "InitCluster",
            "TrustDisks",
            "ReserveStop",
            "ChangeMembership",
            "factd.v1.Backup/Capture")) {
      addMethod(method, ADMIN, "");
    }
  }

  private void addRoutes() {
    addRoute("GET /v1/evidence/", READER, "PREFIX/record", "", PREFIX);
    addRoute("PUT /v1/evidence/", WRITER, "PREFIX/new", "1", PREFIX);
    addRoute("DELETE /v1/evidence/", WRITER, "PREFIX/new", "", PREFIX);
    addRoute("GET /v1/evidence", READER, "?prefix=PREFIX/", "");
    addRoute("GET /v1/facts/", READER, "PREFIX/fact", "", PREFIX);
    addRoute("PUT /v1/facts/", WRITER, "PREFIX/new", JSON_DEFINITION, PREFIX, FUNCTION);
    addRoute("DELETE /v1/facts/", WRITER, "PREFIX/new", "", PREFIX);
    addRoute("GET /v1/facts", READER, "?shard=0&prefix=PREFIX/", "");
    addRoute("GET /v1/explain/", READER, "PREFIX/fact", "", PREFIX);
    addRoute("GET /v1/list", READER, "?prefix=PREFIX/&function=FUNCTION", "", PREFIX);
    addRoute("GET /v1/dependents/", READER, "in/record?prefix=PREFIX/", "", PREFIX);
    addRoute("GET /v1/repairs", READER, "?revision=1", "");
    addRoute("GET /v1/rollouts/", READER, "FUNCTION", "");
    addRoute("POST /v1/get", READER, "", "{'keys':['PREFIX/record']}", PREFIX);
    addRoute("POST /v1/lookup", READER, "", "{'keys':['PREFIX/fact']}", PREFIX);
    String definitions = "'definitions':[" + JSON_DEFINITION + "]}";
    addRoute("POST /v1/lookup", WRITER, "", "{'keys':['in/new']," + definitions, PREFIX, FUNCTION);
    addRoute("POST /v1/define", WRITER, "", "{" + definitions, PREFIX, FUNCTION);
    addRoute("POST /v1/write", WRITER, "", "{'changes':[{'delete_fact':'PREFIX/new'}]}", PREFIX);
    addRoute(
        "POST /v1/write",
        DEPLOYER,
        "",
        "{'changes':[{'set_function_version':{'function':'FUNCTION','version':1}}]}",
        FUNCTION);
    addRoute(
        "PUT /v1/subscriptions/",
        SUBSCRIBER,
        "SUBSCRIPTION?prefix=PREFIX/",
        "",
        PREFIX,
        SUBSCRIPTION);
    addRoute("DELETE /v1/subscriptions/", SUBSCRIBER, "SUBSCRIPTION", "", SUBSCRIPTION);
    addRoute("GET /v1/notices/", SUBSCRIBER, "FEED", "", PREFIX, SUBSCRIPTION);
    addRoute(
        "POST /v1/acknowledgements/", SUBSCRIBER, "SUBSCRIPTION", "{'version':1}", SUBSCRIPTION);
    addRoute("POST /v1/request-ids", SUBSCRIBER, "", "");
    for (String path :
        List.of(
            "/",
            "/status.js",
            "/status.css",
            "/livez",
            "/readyz",
            "/metrics",
            "/v1/cluster",
            "/v1/topology",
            "/v1/status",
            "/v1/functions",
            "/v1/workers")) {
      addRoute("GET " + path, READER, "", "");
    }
  }

  private void addMethod(String name, Role role, String request, Limit... limits) {
    String method = name.contains("/") ? name : "factd.v1.Factd/" + name;
    cases.add(new Case(method, role, "", request, Set.of(limits)));
  }

  private void addRoute(String route, Role role, String suffix, String body, Limit... limits) {
    cases.add(new Case(route, role, suffix, body.replace('\'', '"'), Set.of(limits)));
  }
}
