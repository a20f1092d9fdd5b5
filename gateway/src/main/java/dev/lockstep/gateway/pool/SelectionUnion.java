package dev.lockstep.gateway.pool;

import com.google.common.collect.Lists;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Shares a gateway's one subscription to a pool among the hubs that need the pool, each of which numbers its own selections. */
final class SelectionUnion {
    private final WorkerClient workers;
    private final List<Member> members = new ArrayList<>();
    private long unionVersion;

    /** One hub's share of the subscription. */
    final class Member {
        /** By version of the union, the member's version from then on. */
        private final NavigableMap<Long, Long> versions = new TreeMap<>();

        private ViewSelection selection = ViewSelection.EMPTY;

        void setSelection(long version, ViewSelection newSelection) {
            selection = newSelection;
            versions.put(++unionVersion, version);
            workers.setSelection(
                    unionVersion,
                    members.size() == 1
                            ? selection
                            : ViewSelection.unite(Lists.transform(members, member -> member.selection)));
        }

        /** Returns {@code output} with only this member's views, and with its selection version. */
        CompletedTimestamp selectOutput(CompletedTimestamp output) {
            Map.Entry<Long, Long> covered = versions.floorEntry(output.selectionVersion());
            if (covered == null) {
                return output.withDeltas(0, List.of());
            }
            versions.headMap(covered.getKey()).clear();
            return output.withDeltas(
                    covered.getValue(),
                    members.size() == 1
                            ? output.deltas()
                            : output.deltas().stream()
                                    .filter(delta -> selection.views().contains(delta.viewId()))
                                    .toList());
        }
    }

    SelectionUnion(WorkerClient workers) {
        this.workers = workers;
    }

    Member addMember() {
        members.add(new Member());
        return members.getLast();
    }
}
