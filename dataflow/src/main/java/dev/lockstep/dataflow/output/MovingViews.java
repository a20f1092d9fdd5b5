package dev.lockstep.dataflow.output;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.plan.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The output of the views that change their pool. Both pools compute such a view, but at each timestamp only one publishes its deltas. */
public final class MovingViews {
    private MovingViews() {}

    /** Removes the deltas of the views that {@code pool} does not serve. */
    public static void removeForeignDeltas(List<ViewDelta> deltas, Catalog latest, String pool) {
        deltas.removeIf(delta -> !latest.getPlacement(delta.viewId()).pool().equals(pool));
    }

    /** Returns {@code errors} with a marker for each of their views that {@code pool} does not serve. A move needs those errors, but no feed does. */
    public static List<ViewError> markForeignErrors(List<ViewError> errors, Catalog latest, String pool) {
        List<ViewError> marked = new ArrayList<>(errors);
        errors.stream()
                .filter(error -> !error.isMarker()
                        && !latest.getPlacement(error.viewId()).pool().equals(pool))
                .forEach(error -> marked.add(new ViewError(error.viewId(), ErrorCode.VIEW_NOT_SERVED, 1)));
        return marked.size() == errors.size() ? errors : ViewError.combine(marked);
    }

    /** Returns {@code errors} without those that {@link #markForeignErrors} has marked. */
    public static List<ViewError> removeForeignErrors(List<ViewError> errors) {
        Set<Integer> foreignIds = errors.stream()
                .filter(error -> error.code() == ErrorCode.VIEW_NOT_SERVED)
                .map(ViewError::viewId)
                .collect(Collectors.toSet());
        return errors.stream()
                .filter(error -> error.code() == ErrorCode.VIEW_MOVED || !foreignIds.contains(error.viewId()))
                .toList();
    }

    /** Returns {@code errors} with a marker for each view that changes its pool from {@code previous} to {@code latest}. */
    public static List<ViewError> addMarkers(List<ViewError> errors, Catalog previous, Catalog latest) {
        if (latest.getVersion() == previous.getVersion() || !latest.hasPlacements()) {
            return errors;
        }
        List<ViewError> marked = new ArrayList<>(errors);
        latest.getPlacements().forEach((viewId, placement) -> {
            if (!placement.moves().isEmpty() && placement.moves().getLast().version() == latest.getVersion()) {
                marked.add(new ViewError(viewId, ErrorCode.VIEW_MOVED, 1));
            }
        });
        return ViewError.combine(marked);
    }
}
