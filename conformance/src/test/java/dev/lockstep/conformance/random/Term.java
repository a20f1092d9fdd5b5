package dev.lockstep.conformance.random;

import java.util.List;
import java.util.stream.Collectors;

/** The text of an expression or column name, with its type. */
record Term(String text, ValueType type) {
    static String joinTexts(List<Term> terms) {
        return terms.stream().map(Term::text).collect(Collectors.joining(", "));
    }
}
