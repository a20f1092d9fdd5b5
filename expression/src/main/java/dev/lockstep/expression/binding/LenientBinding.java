package dev.lockstep.expression.binding;

import java.util.function.Supplier;

/**
 * The mode in which the text of a stored view is bound again. It accepts the input that earlier releases did although PostgreSQL
 * rejects it, such as {@code '13/02/2024'::date}, so that the view keeps its rows.
 */
public final class LenientBinding {
    private static final ScopedValue<Boolean> IS_ENABLED = ScopedValue.newInstance();

    private LenientBinding() {}

    public static <T> T callLeniently(Supplier<T> binder) {
        return ScopedValue.where(IS_ENABLED, true).call(binder::get);
    }

    public static boolean isEnabled() {
        return IS_ENABLED.isBound();
    }
}
