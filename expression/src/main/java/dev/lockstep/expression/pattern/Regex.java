package dev.lockstep.expression.pattern;

/**
 * A compiled regular expression.
 *
 * @param size proportional to the memory that it holds
 */
record Regex(Subexpression root, Automaton automaton, int groupCount, int size) {}
