package dev.lockstep.expression.pattern;

import java.util.BitSet;

/**
 * A compiled regular expression.
 *
 * @param size proportional to the memory that it holds
 */
record Regex(Subexpression root, Automaton automaton, BitSet skippableCharacters, int groupCount, int size) {}
