package dev.lockstep.state.memory;

/** How strong the claim of a {@link RegionSet} to memory is when the budget is short. */
public enum Residency {
    /** Indexes, whose spilled pages have no cache of single entries in front of them. */
    HOT(4),
    /** Rows. */
    WARM(1),
    /** Data that is rarely read, and only by copying. It spills long before the budget is exhausted, and never returns. */
    COLD(0);

    /** The relative cost of an access to a spilled page. */
    final int accessWeight;

    Residency(int accessWeight) {
        this.accessWeight = accessWeight;
    }
}
