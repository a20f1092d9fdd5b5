package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.SegmentSummary;
import dev.lockstep.change.SegmentValidator;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.IntFunction;

/** A segment that is safe to put into the log while its tables exist. */
public record ValidSegment(byte[] bytes, int transactionCount, List<TableDefinition> tables) {
    /** Validators keep their buffers. They are pooled, not thread-local, because HTTP requests run on virtual threads. */
    private static final Queue<SegmentValidator> IDLE_VALIDATORS = new ArrayBlockingQueue<>(16);

    /** Validates a client's segment on the calling thread, against the tables and the user's grants in catalog. */
    public static ValidSegment validate(ChangeSegment segment, Catalog catalog, String userName) {
        SegmentValidator validator =
                Objects.requireNonNullElseGet(IDLE_VALIDATORS.poll(), SegmentValidator::forUntrustedInput);
        ValidSegment valid = validate(
                segment,
                validator,
                id -> getWritableTable(
                        catalog, userName, catalog.getRelation(id).name()));
        IDLE_VALIDATORS.offer(validator);
        return valid;
    }

    static ValidSegment validate(
            ChangeSegment segment, SegmentValidator validator, IntFunction<TableDefinition> tables) {
        SegmentSummary summary = validator.validate(segment, tables);
        if (summary.transactionCount() == 0) {
            throw new LockstepException(ErrorCode.PROTOCOL_VIOLATION, "a segment must hold at least one transaction");
        }
        return new ValidSegment(
                segment.getBytes(),
                summary.transactionCount(),
                summary.tableIds().stream().sorted().map(tables::apply).toList());
    }

    /** Returns the table, or throws unless the user may write it. */
    public static TableDefinition getWritableTable(Catalog catalog, String userName, String tableName) {
        CatalogTable table = catalog.getWritableTable(tableName);
        catalog.checkGrant(Authenticator.requireUser(catalog, userName), new Grant(Privilege.WRITE, table.id()));
        return table.definition();
    }
}
