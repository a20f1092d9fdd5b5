package dev.lockstep.worker.checkpoint;

import com.google.common.collect.Maps;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects the runs of keyless tables that no restore, checkpoint or expiry is about to read. */
record ColdRuns(Catalog catalog, long minOffloadBytes) {
    /** Expiry continues for this long while cold storage is unreachable. */
    private static final Duration EXPIRY_HORIZON = Duration.ofHours(1);

    List<Part> listParts(Collection<CheckpointManifest> manifests) {
        Map<String, CatalogTable> tablesByStateName =
                Maps.uniqueIndex(catalog.getTables(), table -> BaseTable.getStateName(table.id()));
        List<Part> parts = new ArrayList<>();
        for (CheckpointManifest manifest : manifests) {
            for (CheckpointManifest.Log log : manifest.logs()) {
                CatalogTable table = tablesByStateName.get(log.name());
                if (table != null) {
                    listOldRuns(log.runs()).stream()
                            .filter(run -> !expiresSoon(run, table.retention(), manifest.timestamp()))
                            .forEach(run -> parts.add(run.part()));
                }
            }
        }
        return parts;
    }

    /** Omits the newest runs, since a restore loads a small log, and a checkpoint rewrites a short last run. */
    private List<ChunkRun> listOldRuns(List<ChunkRun> runs) {
        int count = runs.size();
        for (long sizeBytes = 0; count > 0 && sizeBytes < minOffloadBytes; ) {
            sizeBytes += runs.get(--count).part().sizeBytes();
        }
        return runs.subList(0, count);
    }

    private static boolean expiresSoon(ChunkRun run, @Nullable TableRetention retention, long timestamp) {
        return retention != null
                && (!run.bounds().hasColumn(retention.columnIndex())
                        || run.bounds().getMinimum(retention.columnIndex())
                                <= retention.getCutoffMicros(timestamp + EXPIRY_HORIZON.toMillis()));
    }
}
