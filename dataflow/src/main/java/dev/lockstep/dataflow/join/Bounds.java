package dev.lockstep.dataflow.join;

import java.util.stream.IntStream;

/**
 * A superset of the results that an expression has on some rows: the values from {@code low} through {@code high}, of which
 * there are none if {@code low > high}, and possibly NULL or an error. Booleans are 0 and 1, dates count days, and timestamps
 * and intervals microseconds.
 */
record Bounds(double low, double high, boolean mayBeNull, boolean mayBeError) {
    static final Bounds UNKNOWN = new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, true, true);
    static final Bounds EMPTY = new Bounds(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, false, false);
    private static final Bounds[] BOOLEANS =
            IntStream.range(0, 16).mapToObj(Bounds::createBoolean).toArray(Bounds[]::new);
    static final Bounds NULL = ofBoolean(false, false, true, false);

    /** Covers a few roundings to a double. */
    private static final double RELATIVE_ERROR = 0x1p-50;

    /** Covers underflow. Its square is still a normal double. */
    static final double ABSOLUTE_ERROR = 1e-150;

    static Bounds ofBoolean(boolean mayBeFalse, boolean mayBeTrue, boolean mayBeNull, boolean mayBeError) {
        return BOOLEANS[(mayBeFalse ? 1 : 0) | (mayBeTrue ? 2 : 0) | (mayBeNull ? 4 : 0) | (mayBeError ? 8 : 0)];
    }

    private static Bounds createBoolean(int bits) {
        Bounds bounds = new Bounds((bits & 1) != 0 ? 0 : 1, (bits & 2) != 0 ? 1 : 0, (bits & 4) != 0, (bits & 8) != 0);
        return bounds.hasValues() ? bounds : bounds.withoutValues();
    }

    boolean hasValues() {
        return low <= high;
    }

    boolean mayBeTrue() {
        return high >= 1;
    }

    boolean mayBeFalse() {
        return low <= 0;
    }

    /** Returns whether a join has to see the rows for which this is the result of its residual. */
    boolean mayMatch() {
        return mayBeTrue() || mayBeError;
    }

    boolean isAlwaysTrue() {
        return !mayBeFalse() && !mayBeNull && !mayBeError;
    }

    /** Returns whether a boolean has only one possible result, which is not an error. */
    boolean isDecided() {
        return !mayBeError && (mayBeNull ? !hasValues() : low == high);
    }

    /** Returns whether the magnitude of every value is below {@code limit}. */
    boolean isWithin(double limit) {
        return low > -limit && high < limit;
    }

    Bounds withValues(double newLow, double newHigh) {
        return new Bounds(newLow, newHigh, mayBeNull, mayBeError);
    }

    Bounds withoutValues() {
        return withValues(EMPTY.low, EMPTY.high);
    }

    Bounds withoutNull() {
        return new Bounds(low, high, false, mayBeError);
    }

    Bounds unite(Bounds other) {
        return new Bounds(
                Math.min(low, other.low),
                Math.max(high, other.high),
                mayBeNull || other.mayBeNull,
                mayBeError || other.mayBeError);
    }

    /** Moves both ends outward by {@code distance}, and by the rounding error of their computation. */
    Bounds widen(double distance) {
        return hasValues() ? withValues(-roundUp(distance - low), roundUp(high + distance)) : this;
    }

    Bounds negateBoolean() {
        return ofBoolean(/* mayBeFalse= */ mayBeTrue(), /* mayBeTrue= */ mayBeFalse(), mayBeNull, mayBeError);
    }

    private static double roundUp(double value) {
        return Math.max(-Double.MAX_VALUE, value * (value > 0 ? 1 + RELATIVE_ERROR : 1 - RELATIVE_ERROR))
                + ABSOLUTE_ERROR;
    }
}
