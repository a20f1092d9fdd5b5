package dev.lockstep.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.RequestTickets;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.status.ConnectorMonitor;
import dev.lockstep.gateway.status.ConnectorStatus;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Checks a request's origin and credentials, and passes it to its endpoint. */
final class HttpRouter {
    private static final long MAX_ANONYMOUS_BODY_BYTES = 1 << 20;
    private static final String SQL_PATH = "/v1/sql";
    private static final String SUBSCRIBE_PATH = "/v1/subscribe";

    @FunctionalInterface
    private interface Endpoint {
        void handleRequest(HttpExchange exchange, Principal principal) throws IOException;
    }

    private record Route(HttpMethod method, Principal.Scope scope, Endpoint endpoint) {}

    private final Gateway gateway;
    private final OriginPolicy originPolicy;
    private final HttpAuthentication authentication;
    private final Map<String, Route> routesByPath;

    HttpRouter(
            ConnectionContext context,
            List<String> allowedOrigins,
            MetricsSource metricsSource,
            RequestTickets tickets) {
        gateway = context.gateway();
        originPolicy = new OriginPolicy(allowedOrigins);
        authentication = new HttpAuthentication(gateway);
        TransactionEndpoint transactions = new TransactionEndpoint(gateway);
        ProducerEndpoint producers = new ProducerEndpoint(gateway);
        QueryEndpoint queries = new QueryEndpoint(context);
        routesByPath = ImmutableMap.<String, Route>builder()
                .put(
                        TransactionEndpoint.TRANSACTIONS_PATH,
                        new Route(HttpMethod.POST, Principal.Scope.ALL, transactions::saveTransactions))
                .put(
                        ProducerEndpoint.PRODUCERS_PATH,
                        new Route(HttpMethod.GET, Principal.Scope.ALL, producers::describeProducer))
                .put(
                        ProducerEndpoint.EPOCHS_PATH,
                        new Route(HttpMethod.POST, Principal.Scope.ALL, producers::openEpoch))
                .put("/v1/producers", new Route(HttpMethod.GET, Principal.Scope.ALL, producers::listProducers))
                .put(
                        "/v1/retired-producers",
                        new Route(HttpMethod.POST, Principal.Scope.ALL, producers::retireProducers))
                .put("/v1/query", new Route(HttpMethod.POST, Principal.Scope.READ, queries::runQueries))
                .put(SQL_PATH, new Route(HttpMethod.POST, Principal.Scope.ALL, (exchange, principal) -> {
                    exchange.redeemTicket(tickets);
                    queries.runScript(exchange, principal);
                }))
                .put(
                        "/v1/tickets",
                        new Route(
                                HttpMethod.POST,
                                Principal.Scope.ALL,
                                (exchange, _) -> exchange.sendJson(Map.of("ticket", tickets.issueTicket()))))
                .put(
                        SUBSCRIBE_PATH,
                        new Route(
                                HttpMethod.GET,
                                Principal.Scope.SUBSCRIBE,
                                new SubscribeEndpoint(context)::streamEvents))
                .put("/v1/tokens", new Route(HttpMethod.POST, Principal.Scope.PASSWORD, authentication::createToken))
                .put(
                        "/v1/tokens/revoke",
                        new Route(
                                HttpMethod.POST,
                                Principal.Scope.SUBSCRIBE,
                                new RevocationEndpoint(gateway)::revokeToken))
                .put(
                        "/v1/status",
                        new Route(HttpMethod.GET, Principal.Scope.READ, new StatusEndpoint(gateway)::reportStatus))
                .put(
                        "/metrics",
                        new Route(
                                HttpMethod.GET,
                                Principal.Scope.READ,
                                (exchange, _) -> exchange.sendResponse(
                                        HttpResponseStatus.OK,
                                        "text/plain; version=0.0.4; charset=utf-8",
                                        metricsSource
                                                .fetchMetrics(
                                                        exchange.getParameters().get("node"))
                                                .join()
                                                .getBytes(UTF_8))))
                .buildOrThrow();
    }

    /** Responds to the request, and returns how much of its unread body is worth skipping to keep the connection. */
    long routeRequest(HttpExchange exchange) throws IOException {
        Principal principal = null;
        String path = "";
        try {
            path = exchange.getPath();
            Route route = routesByPath.get(ProducerEndpoint.removeProducerId(exchange.request.method(), path));
            if (route == null) {
                servePublicPath(exchange, path);
            } else if (!originPolicy.admitRequest(exchange) && checkMethod(exchange, route.method())) {
                principal = authentication.authenticate(exchange, path.equals(SUBSCRIBE_PATH));
                principal.checkScope(route.scope());
                route.endpoint().handleRequest(exchange, principal);
            }
        } catch (RuntimeException | StackOverflowError cause) {
            sendFailure(exchange, path, ConnectionContext.describeFailure(cause));
        }
        return principal == null ? MAX_ANONYMOUS_BODY_BYTES : Long.MAX_VALUE;
    }

    static void sendFailure(HttpExchange exchange, String path, LockstepException failure) {
        if (exchange.isResponseStarted()) {
            // Without its last chunk, the client sees that the response is incomplete.
            exchange.channel.close();
        } else if (path.equals(SUBSCRIBE_PATH) && failure.getCode().isRetryable()) {
            EventStreamSink.sendRetry(exchange, failure);
        } else if (path.equals(SQL_PATH) && exchange.hasUnredeemedTicket()) {
            exchange.sendFailure(LockstepException.format(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "an earlier copy of the request may have run: %s",
                    failure.getMessage()));
        } else if (ProducerRequests.isProducerRequest(exchange)) {
            ProducerRequests.sendFailure(exchange, failure);
        } else {
            exchange.sendFailure(failure);
        }
    }

    /** Serves what reveals no data: the health check and the console's static files. */
    private void servePublicPath(HttpExchange exchange, String path) {
        if (path.equals("/health")) {
            if (!gateway.isServing()) {
                throw new LockstepException(
                        ErrorCode.UNAVAILABLE,
                        gateway.awaitsUpgradeOfPrimary()
                                ? Gateway.OUTDATED_STANDBY_MESSAGE
                                : "the gateway is not publishing timestamps");
            }
            exchange.sendJson(describeHealth(exchange));
        } else if (!ConsoleFiles.serveFile(exchange, path)) {
            exchange.sendFailure(
                    HttpResponseStatus.NOT_FOUND,
                    LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "path=%s does not exist", path));
        }
    }

    /** A connector's failure concerns every gateway, so it only changes the body, on which a load balancer does not act. */
    private Map<String, Object> describeHealth(HttpExchange exchange) {
        ConnectorMonitor connectors = gateway.getStatusReporter().getConnectors();
        List<ConnectorStatus> statuses = connectors.getStatuses();
        String status = statuses.stream().allMatch(ConnectorStatus::isRunning) ? "ok" : "degraded";
        return !statuses.isEmpty() && mayReadStatus(exchange)
                ? Map.of("status", status, "connectors", connectors.describeConnectors(false))
                : Map.of("status", status);
    }

    private boolean mayReadStatus(HttpExchange exchange) {
        try {
            authentication.authenticate(exchange, false).checkScope(Principal.Scope.READ);
            return true;
        } catch (LockstepException | CompletionException _) {
            return false;
        }
    }

    private static boolean checkMethod(HttpExchange exchange, HttpMethod expected) {
        boolean isExpected = exchange.request.method().equals(expected);
        if (!isExpected) {
            exchange.setHeader(HttpHeaderNames.ALLOW, expected.name());
            exchange.sendFailure(
                    HttpResponseStatus.METHOD_NOT_ALLOWED,
                    LockstepException.format(
                            ErrorCode.INVALID_REQUEST, "method=%s must be %s", exchange.request.method(), expected));
        }
        return isExpected;
    }
}
