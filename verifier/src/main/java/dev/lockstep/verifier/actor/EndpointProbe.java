package dev.lockstep.verifier.actor;

import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Random;
import java.util.regex.Pattern;

/** Checks that the ports refuse wrong and missing credentials, and reads {@code /health} and {@code /metrics}. */
public final class EndpointProbe implements Actor {
    private static final Duration STEP_DELAY = Duration.ofMillis(500);
    private static final ImmutableList<String> PROTECTED_PATHS =
            ImmutableList.of("/v1/producers/verify", "/v1/status", "/metrics");

    /** A replay repairs a divergence, so only this counter shows one whose first answer was right. */
    private static final Pattern DIVERGENCES = Pattern.compile("(?m)^lockstep_worker_divergences\\S* [1-9].*");

    private final Context context;
    private final Random random;

    public EndpointProbe(Context context, Random random) {
        this.context = context;
        this.random = random;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(STEP_DELAY);
        Gateway gateway = context.pickGateway(random);
        checkMetrics(gateway);
        try (Gateway anonymous = gateway.createWithUserInfo("");
                Gateway unauthorized = gateway.createWithUserInfo("lockstep:wrong@")) {
            if (anonymous.getHttp().fetchText("/health").statusCode() == 200) {
                context.findings().incrementCount("health_checks");
            }
            checkHttpRefusal(random.nextBoolean() ? anonymous : unauthorized);
            checkSqlRefusal(unauthorized);
        }
    }

    private void checkMetrics(Gateway gateway) throws IOException, InterruptedException {
        HttpResponse<String> response = gateway.getHttp().fetchText("/metrics");
        if (response.statusCode() == 200 && response.body().contains("# TYPE lockstep_")) {
            context.findings().incrementCount("metrics_reads");
        }
        DIVERGENCES
                .matcher(response.body())
                .results()
                .forEach(match -> context.findings()
                        .addViolation(
                                Promise.CORRECT_RESULTS,
                                "gateway=%s has seen replicas differ: %s".formatted(gateway, match.group())));
    }

    private void checkHttpRefusal(Gateway gateway) throws IOException, InterruptedException {
        String path = PROTECTED_PATHS.get(random.nextInt(PROTECTED_PATHS.size()));
        int status = gateway.getHttp().fetchText(path).statusCode();
        if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
            context.findings().incrementCount("refused_http_credentials");
        } else if (status != HttpURLConnection.HTTP_UNAVAILABLE) {
            context.findings()
                    .addViolation(
                            Promise.ACCESS,
                            "gateway=%s answers path=%s without valid credentials with status=%d"
                                    .formatted(gateway, path, status));
        }
    }

    private void checkSqlRefusal(Gateway gateway) throws IOException {
        try (SqlConnection _ = gateway.openSql(Context.READ_TIMEOUT)) {
            context.findings().addViolation(Promise.ACCESS, "gateway=%s accepts a wrong password".formatted(gateway));
        } catch (RequestException failure) {
            if (!failure.getCode().equals("28P01")) {
                throw failure;
            }
            context.findings().incrementCount("refused_sql_credentials");
        }
    }
}
