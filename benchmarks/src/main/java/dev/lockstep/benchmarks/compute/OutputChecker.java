package dev.lockstep.benchmarks.compute;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.output.DeltaChecksum;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Checks a run's output. At every timestamp, no view is in error and, after the load, no invariant view changes. At the
 * end, the checksums of a view's deltas add up to the checksum of its query evaluated from scratch.
 */
final class OutputChecker {
    private static final String INVARIANT_PREFIX = "invariant_";

    private final Catalog catalog;
    private final SqlSession session;
    private final long[] checksums;
    private final BitSet invariantViewIds = new BitSet();
    private final Set<String> failures = new LinkedHashSet<>();
    private long rowCount;
    private long sizeBytes;

    /** Starts from each view's first snapshot, in which a global aggregate already has a row. */
    OutputChecker(Catalog catalog, SqlSession session) {
        this.catalog = catalog;
        this.session = session;
        this.checksums = new long[catalog.getNextId()];
        catalog.getMaterializedViews()
                .forEach(view -> session.executeScript(
                        "SELECT * FROM " + view.name(), rows -> checksums[view.id()] = computeChecksum(rows.cursor())));
    }

    void acceptOutputs(List<StepOutput> outputs) {
        for (StepOutput output : outputs) {
            output.errors()
                    .forEach(error -> failures.add(getName(error.viewId()) + " is in error: " + error.getMessage()));
            for (ViewDelta delta : output.deltas()) {
                checksums[delta.viewId()] += delta.checksum();
                rowCount += delta.rowCount();
                sizeBytes += delta.bytes().length;
                if (invariantViewIds.get(delta.viewId())) {
                    failures.add(getName(delta.viewId()) + " changed");
                }
            }
        }
    }

    /** Requires the invariant views to be empty, now and at every later timestamp. */
    void startCheckingInvariants() {
        for (CatalogView view : catalog.getMaterializedViews()) {
            if (view.name().startsWith(INVARIANT_PREFIX)) {
                invariantViewIds.set(view.id());
                if (checksums[view.id()] != 0) {
                    failures.add(view.name() + " is not empty after the load");
                }
            }
        }
    }

    /** Checks the principal views, then others in random order until {@code duration} has passed. Returns their number. */
    int compareWithQueries(List<String> principalNames, Duration duration) {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        List<CatalogView> views = new ArrayList<>(catalog.getMaterializedViews());
        Collections.shuffle(views, new Random());
        views.sort(Comparator.comparing(view -> !principalNames.contains(view.name())));
        int checkedCount = 0;
        while (checkedCount < views.size()
                && (checkedCount < principalNames.size() || System.nanoTime() < deadlineNanos)) {
            CatalogView view = views.get(checkedCount++);
            session.executeScript(view.queryText(), rows -> {
                if (computeChecksum(rows.cursor()) != checksums[view.id()]) {
                    failures.add("the deltas of " + view.name() + " do not add up to the result of its query");
                }
            });
        }
        return checkedCount;
    }

    long getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    List<String> getFailures() {
        return List.copyOf(failures);
    }

    private static long computeChecksum(RowCursor cursor) {
        long checksum = 0;
        for (Batch rows = cursor.fetchBatch(); rows != null; rows = cursor.fetchBatch()) {
            checksum += DeltaChecksum.compute(rows, cursor.getPool());
        }
        return checksum;
    }

    private String getName(int viewId) {
        return catalog.getRelation(viewId).name();
    }
}
