package dev.lockstep.verifier.model;

/**
 * What a client reads or subscribes to: a relation that must equal {@code view}, whole or filtered.
 *
 * @param relationName the view's name, or that of a relation with an equivalent definition
 */
public record Selection(View view, String relationName, boolean isFiltered) {
    public static Selection selectAll(View view) {
        return new Selection(view, view.name(), false);
    }

    /** Returns the same rows from the view's copy, which moves among the pools. */
    public Selection toPooled() {
        return new Selection(view, "verify_pooled_" + view.index(), isFiltered);
    }

    public boolean isPooled() {
        return equals(toPooled());
    }

    /** Returns the same rows from the view's query, evaluated ad hoc. */
    public Selection toAdHoc() {
        return new Selection(view, "(" + view.query() + ") AS ad_hoc", isFiltered);
    }

    /** A filter on a query, unlike one on a view, may reject the offending row before it causes an error. A timestamp that a pool has skipped is read by a query. */
    public boolean canAvoidError() {
        return isFiltered && (equals(toAdHoc()) || isPooled());
    }

    public String getQuery() {
        return "SELECT * FROM " + relationName + (isFiltered ? " WHERE " + view.getFilter() : "");
    }

    @Override
    public String toString() {
        return getQuery();
    }
}
