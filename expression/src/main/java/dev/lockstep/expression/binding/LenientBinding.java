package dev.lockstep.expression.binding;

import java.util.function.Supplier;

/**
 * The mode in which the text of a stored view is bound again. It accepts the input that earlier releases did although PostgreSQL
 * rejects it, such as {@code '13/02/2024'::date}, so that the view keeps its rows.
 */
public final class LenientBinding {
    private static final ScopedValue<Boolean> IS_ENABLED = ScopedValue.newInstance();
    private static final ScopedValue<Boolean> HAS_REDUCED_GUARDS = ScopedValue.newInstance();

    private static final ScopedValue<Boolean> KEEPS_COMPUTED_BOUNDS = ScopedValue.newInstance();

    private LenientBinding() {}

    /** Is strict, but leaves a column such as {@code max(amount)} the precision that it has in the views of earlier releases. */
    public static <T> T callWithComputedBounds(Supplier<T> binder) {
        return ScopedValue.where(KEEPS_COMPUTED_BOUNDS, true).call(binder::get);
    }

    public static boolean keepsComputedBounds() {
        return isEnabled() || KEEPS_COMPUTED_BOUNDS.isBound();
    }

    public static <T> T callLeniently(Supplier<T> binder) {
        return ScopedValue.where(IS_ENABLED, true).call(binder::get);
    }

    /** Also guards only the subqueries that can fail on a value of the outer query, as build 5d6bf181 did. Such plans are less deep. */
    public static <T> T callWithReducedGuards(Supplier<T> binder) {
        return ScopedValue.where(HAS_REDUCED_GUARDS, true).call(() -> callLeniently(binder));
    }

    public static boolean hasReducedGuards() {
        return HAS_REDUCED_GUARDS.isBound();
    }

    public static boolean isEnabled() {
        return IS_ENABLED.isBound();
    }
}
