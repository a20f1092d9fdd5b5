package dev.lockstep.expression.binding;

import java.util.function.Supplier;

/**
 * The mode in which a plain view defers the zone of its quoted timestamptz constants too, so that its plan shows every use of a zone.
 * Such a plan is only for analysis.
 */
public final class ZonelessBinding {
    private static final ScopedValue<Boolean> IS_ENABLED = ScopedValue.newInstance();

    private ZonelessBinding() {}

    public static <T> T callWithoutZone(Supplier<T> binder) {
        return ScopedValue.where(IS_ENABLED, true).call(binder::get);
    }

    public static boolean isEnabled() {
        return IS_ENABLED.isBound();
    }
}
