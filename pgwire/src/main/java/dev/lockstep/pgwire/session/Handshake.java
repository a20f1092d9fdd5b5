package dev.lockstep.pgwire.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.pgwire.wire.FrontendMessage;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Login;
import dev.lockstep.query.auth.ScramExchange;
import dev.lockstep.sql.SqlErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the startup message and authenticates its user with SCRAM-SHA-256. */
final class Handshake {
    private static final int MAJOR_VERSION = 3;
    private static final String MECHANISM = "SCRAM-SHA-256";
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";
    private static final int AUTHENTICATION_OK = 0;
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    /** After this time the cached catalog decides, so that freshness-bounded reads work during an outage. */
    private static final int CATALOG_TIMEOUT_SECONDS = 2;

    private final ClientChannel client;
    private final MessageBuffer output;

    Handshake(ClientChannel client) {
        this.client = client;
        output = client.getOutput();
    }

    Map<String, String> readStartupParameters() {
        FrontendMessage message = client.readMessage();
        int majorVersion = message.readUnsignedShort();
        int minorVersion = message.readUnsignedShort();
        if (majorVersion != MAJOR_VERSION) {
            throw SqlErrors.createUnsupported("protocol version " + majorVersion + "." + minorVersion);
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        List<String> protocolOptions = new ArrayList<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            String value = message.readString();
            if (name.startsWith(PROTOCOL_OPTION_PREFIX)) {
                protocolOptions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        if (minorVersion > 0 || !protocolOptions.isEmpty()) {
            output.beginMessage('v').writeInt(MAJOR_VERSION << Short.SIZE).writeInt(protocolOptions.size());
            protocolOptions.forEach(output::writeString);
            output.endMessage();
        }
        return parameters;
    }

    /**
     * A password that is checked against a catalog which may be outdated must stay the user's for as long as the session
     * lasts.
     */
    Login authenticateUser(String userName, Backend backend) {
        CompletableFuture<Optional<Catalog>> fetchedCatalog = backend.fetchCatalog()
                .thenApply(Optional::of)
                .orTimeout(CATALOG_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> Optional.empty());
        output.beginMessage('R')
                .writeInt(SASL)
                .writeString(MECHANISM)
                .writeByte(0)
                .endMessage();
        FrontendMessage initialResponse = readResponse();
        if (!initialResponse.readString().equals(MECHANISM)) {
            throw FrontendMessage.createViolation("the authentication mechanism must be " + MECHANISM);
        }
        Catalog catalog = fetchedCatalog.join().orElseGet(backend::getCachedCatalog);
        if (catalog.getVersion() == 0) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "the gateway has not loaded the catalog yet");
        }
        CatalogUser user = catalog.findUser(userName);
        ScramVerifier verifier = user == null ? null : user.verifier();
        ScramExchange exchange = new ScramExchange(userName, verifier);
        String clientFirst = new String(initialResponse.readValue().orElse(new byte[0]), UTF_8);
        writeAuthentication(SASL_CONTINUE, exchange.createServerFirst(clientFirst));
        String serverFinal =
                exchange.createServerFinal(new String(readResponse().getBody(), UTF_8));
        Login provisionalLogin = new Login(userName, catalog.getVersion(), verifier);
        // The client may have delayed its proof until after the password was changed.
        provisionalLogin.getUser(backend.getCachedCatalog());
        writeAuthentication(SASL_FINAL, serverFinal);
        writeAuthentication(AUTHENTICATION_OK, "");
        client.markAuthenticated();
        return fetchedCatalog.join().isPresent() ? new Login(userName, catalog.getVersion()) : provisionalLogin;
    }

    private FrontendMessage readResponse() {
        client.flush();
        FrontendMessage message = client.readMessage();
        if (message.getType() != 'p') {
            throw FrontendMessage.createViolation(
                    "expected a SASL response, got message type=0x%02x".formatted((int) message.getType()));
        }
        return message;
    }

    private void writeAuthentication(int code, String data) {
        output.beginMessage('R').writeInt(code).getBytes().writeRaw(data.getBytes(UTF_8));
        output.endMessage();
    }
}
