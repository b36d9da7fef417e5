package dev.factd.server;

import static dev.factd.protocol.Limits.MAX_BATCH_COUNT;
import static dev.factd.protocol.Limits.MAX_VALUE_BYTES;
import static dev.factd.server.GrpcLimitCases.BATCH_ELEMENT_BYTES;
import static dev.factd.server.GrpcLimitCases.COUNT_ERROR;
import static dev.factd.server.GrpcLimitCases.KEY_ERROR;
import static dev.factd.server.GrpcLimitCases.LONGEST_KEY;
import static dev.factd.server.GrpcLimitCases.TOO_LONG_KEY;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The largest legal requests of each HTTP route, and those that are just past a limit. */
final class HttpLimitCases {
  private static final int MAX_BODY_BYTES = 16 << 20;

  /**
   * @param route as {@link RawClient#listHttpRoutes} names it
   * @param suffix the rest of the path, and the query
   * @param expectedStatus for a legal request, 429 is also right
   * @param expectedText a part of the refusal's message, or empty for a legal request
   */
  record Case(
      String route, String suffix, Supplier<String> body, int expectedStatus, String expectedText) {
    @Override
    public String toString() {
      return route + " " + expectedStatus + " " + expectedText;
    }
  }

  final List<Case> cases = new ArrayList<>();

  HttpLimitCases() {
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
      addRouteWithoutBody("GET " + path, "", 200);
    }
    addRouteWithoutBody("POST /v1/request-ids", "", 200);
    addRouteWithoutBody("GET /v1/repairs", "?revision=1&wait_ms=0", 200);
    cases.add(new Case("GET /v1/repairs", "?revision=1&wait_ms=300001", () -> "", 400, "wait_ms"));
    addKeyRoute("GET /v1/evidence/", "", 404);
    addKeyRoute("DELETE /v1/evidence/", "", 200);
    addKeyRoute("GET /v1/evidence", "?prefix=", 200);
    addKeyRoute("GET /v1/facts/", "", 404);
    addKeyRoute("GET /v1/explain/", "", 404);
    addKeyRoute("DELETE /v1/facts/", "", 200);
    addKeyRoute("GET /v1/facts", "?shard=0&prefix=", 200);
    addKeyRoute("GET /v1/list", "?prefix=", 200);
    addKeyRoute("GET /v1/dependents/", "", 200);
    addKeyRoute("GET /v1/rollouts/", "", 200);
    addKeyRoute("PUT /v1/subscriptions/", "http?prefix=", 200);
    addKeyRoute("DELETE /v1/subscriptions/", "", 200);
    addKeyRoute("GET /v1/notices/", "", 404);
    String put = "PUT /v1/evidence/";
    cases.add(new Case(put, "large", () -> "v".repeat(MAX_VALUE_BYTES), 200, ""));
    cases.add(new Case(put, "large", () -> "v".repeat(MAX_VALUE_BYTES + 1), 413, "1048576"));
    cases.add(new Case(put, TOO_LONG_KEY, () -> "v", 400, KEY_ERROR));
    addJsonRoute("POST /v1/acknowledgements/", LONGEST_KEY, () -> "{\"version\":1}", 409);
    addBatchRoute("POST /v1/get", "", "{\"keys\":[%s]}", "\"%s\"");
    addBatchRoute("POST /v1/lookup", "", "{\"keys\":[%s]}", "\"%s\"");
    addBatchRoute(
        "POST /v1/write", "", "{\"changes\":[%s]}", "{\"put\":{\"key\":\"w%s\",\"value\":\"\"}}");
    addBatchRoute(
        "POST /v1/define", "", "{\"definitions\":[%s]}", "{\"key\":\"%s\",\"function\":\"f\"}");
    addBatchRoute(
        "PUT /v1/facts/", "wide", "{\"function\":\"f\",\"input_hints\":[%s]}", "{\"key\":\"%s\"}");
  }

  private void addRouteWithoutBody(String route, String suffix, int expectedStatus) {
    cases.add(new Case(route, suffix, () -> "", expectedStatus, ""));
    cases.add(new Case(route, suffix, () -> "x", 400, "takes no body"));
    cases.add(new Case(route, "?" + "x".repeat(32 << 10), () -> "", 400, "32768"));
  }

  /** The key follows {@code suffix}. */
  private void addKeyRoute(String route, String suffix, int expectedStatus) {
    addRouteWithoutBody(route, suffix + LONGEST_KEY.replace('k', 'h'), expectedStatus);
    cases.add(new Case(route, suffix + TOO_LONG_KEY, () -> "", 400, KEY_ERROR));
  }

  private void addJsonRoute(
      String route, String suffix, Supplier<String> json, int expectedStatus) {
    cases.add(new Case(route, suffix, json, expectedStatus, ""));
    cases.add(
        new Case(route, suffix, () -> padBody(json.get(), MAX_BODY_BYTES), expectedStatus, ""));
    cases.add(new Case(route, suffix, () -> padBody("{}", MAX_BODY_BYTES + 1), 413, "16777216"));
    cases.add(new Case(route, suffix, () -> "[" + "{},".repeat(1 << 19) + "{}]", 400, "1048576"));
    cases.add(
        new Case(route, suffix, () -> "[" + "{},".repeat(400_000) + "{}]", 400, "JSON object"));
    cases.add(
        new Case(
            route, suffix, () -> "\"" + "x".repeat(MAX_BODY_BYTES - 2) + "\"", 400, "JSON object"));
  }

  private void addBatchRoute(String route, String suffix, String format, String elementFormat) {
    addJsonRoute(
        route,
        suffix,
        () -> formatBatch(format, elementFormat, MAX_BATCH_COUNT, BATCH_ELEMENT_BYTES),
        200);
    cases.add(
        new Case(
            route,
            suffix,
            () -> formatBatch(format, elementFormat, MAX_BATCH_COUNT + 1, 1),
            400,
            COUNT_ERROR));
  }

  private static String formatBatch(String format, String elementFormat, int count, int keyLength) {
    return format.formatted(
        GrpcLimitCases.createKeys(count, keyLength).stream()
            .map(elementFormat::formatted)
            .collect(joining(",")));
  }

  private static String padBody(String json, int length) {
    return json + " ".repeat(length - json.length());
  }
}
