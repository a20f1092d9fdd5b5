package dev.lockstep.storage.cold;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a log node's {@linkplain ColdClaims claims}, and probes the location. The node stores the name of its first claim, since writes
 * also succeed in a location that is unmounted or mistyped, where others could not read them. Call it on the event loop.
 */
final class ColdRegistration {
    private static final String FILE_PREFIX = "cold-storage-";
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final long PROBE_TIMEOUT_MILLIS = 2_000;

    private final Environment environment;
    private final ArchiveLocation location;
    private final ColdRequests requests;
    private @Nullable String firstClaim;
    private @Nullable String probeError;
    private long probeDeadlineMillis = Long.MAX_VALUE;

    ColdRegistration(Environment environment, ArchiveLocation location, long clusterId) {
        this.environment = environment;
        this.location = location;
        this.requests = new ColdRequests(environment, location, clusterId, "cold-claim", 1);
        environment.getScheduler().execute(this::probeLocation);
    }

    /** Returns why this node cannot read the location. */
    Optional<String> findOutage() {
        return probeError == null && environment.getClock().getMonotonicMillis() > probeDeadlineMillis
                ? Optional.of("cold storage %s has not answered for %d ms".formatted(location, PROBE_TIMEOUT_MILLIS))
                : Optional.ofNullable(probeError);
    }

    /** Returns the current claims, which include one of {@code ownerId}. Calls must not overlap. */
    CompletableFuture<ColdClaims> fetchClaims(long ownerId, long uptimeMillis) {
        String claim = ColdClaims.formatClaim(ownerId, uptimeMillis);
        return loadFirstClaim()
                .thenCompose(_ -> requests.submitQuery(ColdObjects::listClaims))
                .thenCompose(fileNames -> {
                    checkPresence(firstClaim == null || fileNames.contains(firstClaim));
                    ColdClaims claims = ColdClaims.parseClaims(ownerId, fileNames);
                    if (!claims.hasOwnClaim()) {
                        return requests.submitUpdate(objects -> objects.writeClaim(claim))
                                .thenCompose(_ -> fetchClaims(ownerId, uptimeMillis));
                    }
                    return firstClaim != null
                            ? completedFuture(claims)
                            : storeFirstClaim(ColdClaims.formatClaim(
                                            ownerId,
                                            claims.uptimeMillisByOwner().getOrDefault(ownerId, 0L)))
                                    .thenApply(_ -> claims);
                });
    }

    private CompletableFuture<?> loadFirstClaim() {
        return firstClaim != null
                ? CompletableFuture.allOf()
                : environment
                        .getDisk()
                        .listFiles(FILE_PREFIX)
                        .thenAccept(files ->
                                files.forEach(file -> firstClaim = file.name().substring(FILE_PREFIX.length())));
    }

    private CompletableFuture<?> storeFirstClaim(String claim) {
        return environment
                .getDisk()
                .replace(FILE_PREFIX + claim, List.of(), Lane.BULK)
                .thenRun(() -> firstClaim = claim);
    }

    private void probeLocation() {
        probeDeadlineMillis = environment.getClock().getMonotonicMillis() + PROBE_TIMEOUT_MILLIS;
        environment.whenComplete(
                loadFirstClaim().thenCompose(_ -> checkLocation(requests)),
                _ -> finishProbe(null),
                failure -> finishProbe(LockstepException.from(failure).getMessage()));
    }

    /** Fails unless a request on {@code threads} finds the first claim. */
    CompletableFuture<?> checkLocation(ColdRequests threads) {
        String claim = firstClaim;
        return claim == null
                ? threads.submitQuery(ColdObjects::listClaims)
                : threads.submitQuery(objects -> objects.hasClaim(claim)).thenAccept(this::checkPresence);
    }

    private void finishProbe(@Nullable String error) {
        probeError = error;
        probeDeadlineMillis = Long.MAX_VALUE;
        environment.getScheduler().schedule(PROBE_INTERVAL, this::probeLocation);
    }

    private void checkPresence(boolean hasFirstClaim) {
        if (!hasFirstClaim) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED,
                    "cold storage %s lacks this cluster's objects; mount it again, or copy them from the former location",
                    location);
        }
    }
}
