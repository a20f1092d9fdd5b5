package dev.lockstep.conformance.random;

import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** A random schema with its transactions and queries. */
interface Workload {
    /** The text and the column types of a query whose columns are named {@code c0, c1, ...}. */
    record Query(String text, List<ValueType> types) {}

    String formatSchema();

    /** Returns whether a query may show either of two equal values such as 1.0 and 1.00, so that scales cannot be compared. */
    default boolean choosesAmongEqualNumerics() {
        return true;
    }

    /** Returns a transaction; with {@code isLoad} it mostly inserts. {@code time} is the current time. */
    String generateTransaction(boolean isLoad, Instant time);

    /** Returns a generator of one query from given choices. It may read the views that exist now. */
    Function<Choices, Query> createQueryGenerator();

    /** Offers a view as an input of later queries. */
    void addView(String name, Query query);
}
