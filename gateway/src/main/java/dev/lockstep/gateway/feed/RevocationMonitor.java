package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Equivalence;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reports revocations to sinks, which can hold events long after their feed has failed. Confined to the live executor. */
final class RevocationMonitor {
    private final Map<Equivalence.Wrapper<FeedSink>, FeedRequest> requestsBySink = new LinkedHashMap<>();
    private Catalog previousCatalog = Catalog.EMPTY;

    void addSink(FeedSink sink, FeedRequest request) {
        requestsBySink.put(Equivalence.identity().wrap(sink), request);
    }

    void removeSink(FeedSink sink) {
        requestsBySink.remove(Equivalence.identity().wrap(sink));
    }

    void applyCatalog(Catalog catalog) {
        requestsBySink.entrySet().removeIf(entry -> {
            try {
                checkNotRevoked(entry.getValue(), catalog);
                return false;
            } catch (LockstepException refusal) {
                requireNonNull(entry.getKey().get()).handleRevocation(refusal);
                return true;
            }
        });
        previousCatalog = catalog;
    }

    /** A DROP removes a view's grants too, so a missing grant counts only together with a new revocation. */
    private void checkNotRevoked(FeedRequest request, Catalog catalog) {
        CatalogUser previousUser = previousCatalog.findUser(request.userName());
        if (previousUser == null) {
            return;
        }
        CatalogUser user = catalog.getUser(request.userName(), request.loginVersion());
        if (user.revocationCount() == previousUser.revocationCount()) {
            return;
        }
        for (FeedView view : request.views()) {
            if (!user.hasGrant(new Grant(Privilege.READ, view.id()))) {
                throw LockstepException.format(
                        ErrorCode.PERMISSION_DENIED,
                        "permission denied: user \"%s\" lacks READ on \"%s\"",
                        user.name(),
                        view.name());
            }
        }
    }
}
