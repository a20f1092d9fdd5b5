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

    /** Returns the same rows from the view's query, evaluated ad hoc. */
    public Selection toAdHoc() {
        return new Selection(view, "(" + view.query() + ") AS ad_hoc", isFiltered);
    }

    /** A filter on a query, unlike one on a view, may reject the offending row before it causes an error. */
    public boolean canAvoidError() {
        return isFiltered && equals(toAdHoc());
    }

    public String getQuery() {
        return "SELECT * FROM " + relationName + (isFiltered ? " WHERE " + view.getFilter() : "");
    }

    @Override
    public String toString() {
        return getQuery();
    }
}
