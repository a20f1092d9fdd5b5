package dev.lockstep.worker.output;

import dev.lockstep.dataflow.write.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rows that a receiver needs: some views, each whole or by the values of one column. The receiver may be sent other
 * rows of those views too, so it still applies its own filters.
 *
 * @param keysByView has no entry for a view that is needed whole
 */
public record ViewSelection(ViewSet views, Map<Integer, Keys> keysByView) {
    public static final ViewSelection EMPTY = new ViewSelection(ViewSet.EMPTY, Map.of());

    /** The outcomes of conditional transactions. */
    public static final ViewSelection WRITE_OUTCOMES = ofViews(List.of(WriteOutcome.VIEW_ID));

    /** The rows whose word at {@code columnIndex} has one of the ascending {@code hashes} as its {@link ValuePool#hash}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Keys(int columnIndex, long[] hashes) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Keys keys && columnIndex == keys.columnIndex && Arrays.equals(hashes, keys.hashes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(hashes);
        }
    }

    /** Selects whole views. */
    public static ViewSelection ofViews(Collection<Integer> viewIds) {
        return new ViewSelection(ViewSet.of(viewIds), Map.of());
    }

    /** Returns a selection that includes all of {@code selections}. */
    public static ViewSelection unite(Collection<ViewSelection> selections) {
        Builder builder = new Builder();
        for (ViewSelection selection : selections) {
            for (int viewId : selection.views.ids()) {
                Keys keys = selection.keysByView.get(viewId);
                if (keys == null) {
                    builder.addView(viewId);
                } else {
                    builder.addKeys(viewId, keys.columnIndex, keys.hashes);
                }
            }
        }
        return builder.build();
    }

    /** Collects views and keys. A view with keys in two columns, or with very many, is selected whole. */
    public static final class Builder {
        private static final int MAX_KEY_COUNT = 1 << 16;

        private record KeySet(int columnIndex, LongSet hashes) {}

        private final Set<Integer> viewIds = new HashSet<>();
        private final Map<Integer, KeySet> keysByView = new TreeMap<>();

        public Builder addView(int viewId) {
            viewIds.add(viewId);
            keysByView.remove(viewId);
            return this;
        }

        public Builder addKeys(int viewId, int columnIndex, long... hashes) {
            if (viewIds.add(viewId)) {
                keysByView.put(viewId, new KeySet(columnIndex, new LongOpenHashSet()));
            }
            KeySet keys = keysByView.get(viewId);
            if (keys == null || keys.columnIndex != columnIndex || keys.hashes.size() > MAX_KEY_COUNT) {
                return addView(viewId);
            }
            keys.hashes.addAll(LongArrayList.wrap(hashes));
            return this;
        }

        public ViewSelection build() {
            Map<Integer, Keys> sortedKeys = new TreeMap<>();
            keysByView.forEach((viewId, keys) -> {
                long[] hashes = keys.hashes.toLongArray();
                Arrays.sort(hashes);
                sortedKeys.put(viewId, new Keys(keys.columnIndex, hashes));
            });
            return new ViewSelection(ViewSet.of(viewIds), sortedKeys);
        }
    }
}
