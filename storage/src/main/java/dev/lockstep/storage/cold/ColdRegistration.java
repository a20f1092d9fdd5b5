package dev.lockstep.storage.cold;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes a log node's {@linkplain ColdClaims claims}, and probes the location. The sequencers store the name of the first claim, since writes
 * also succeed in a location that is unmounted or mistyped, where others could not read them. Call it on the event loop.
 */
final class ColdRegistration {
    /** Up to release 0.2.0, each log node stored its own first claim, in the name of an empty file. */
    private static final String FILE_PREFIX = "cold-storage-";

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final long PROBE_TIMEOUT_MILLIS = 2_000;

    private final Environment environment;
    private final ArchiveLocation location;
    private final long clusterId;
    private final ColdRequests requests;
    private final Function<String, CompletableFuture<?>> claimRegistrar;
    private @Nullable String firstClaim;
    private boolean isRegistered;
    private @Nullable String probeError;
    private long probeDeadlineMillis = Long.MAX_VALUE;

    ColdRegistration(
            Environment environment,
            ArchiveLocation location,
            long clusterId,
            Function<String, CompletableFuture<?>> claimRegistrar) {
        this.claimRegistrar = claimRegistrar;
        this.environment = environment;
        this.location = location;
        this.clusterId = clusterId;
        this.requests = new ColdRequests(environment, location, clusterId, "cold-claim", 1);
        environment.getScheduler().execute(this::probeLocation);
    }

    void setRegisteredClaim(@Nullable String claim) {
        if (claim != null) {
            firstClaim = claim;
            isRegistered = true;
        }
    }

    /** Returns whether the first claim is the one that all log nodes check. */
    boolean isRegistered() {
        return isRegistered;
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
                    String ownClaim = ColdClaims.formatClaim(
                            ownerId, claims.uptimeMillisByOwner().getOrDefault(ownerId, 0L));
                    return isRegistered
                            ? completedFuture(claims)
                            : claimRegistrar
                                    .apply(Objects.requireNonNullElse(firstClaim, ownClaim))
                                    .thenApply(_ -> claims);
                });
    }

    private CompletableFuture<?> loadFirstClaim() {
        return firstClaim != null
                ? CompletableFuture.allOf()
                : environment
                        .getDisk()
                        .listFiles(FILE_PREFIX)
                        .thenAccept(files -> files.forEach(file -> firstClaim = Objects.requireNonNullElse(
                                firstClaim, file.name().substring(FILE_PREFIX.length()))));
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
                    "cold storage %s lacks this cluster's objects; mount it again, or copy them from the former location. If cold storage"
                            + " was turned off and its objects were deleted, create the empty object %s/%s there",
                    location,
                    ColdObjects.formatClaimsDirectory(clusterId),
                    firstClaim);
        }
    }
}
