package dev.lockstep.state.memory;

/** How strong a {@link Region}'s claim to memory is when the budget is short. */
public enum Residency {
    /** Indexes and the first rows of a table, which are accessed most per byte. They displace {@link #WARM} pages. */
    HOT,
    /** The other rows of a large table. */
    WARM,
    /** Data that is rarely read. It spills long before the budget is exhausted. */
    COLD
}
