package dev.lockstep.core;

import org.jspecify.annotations.Nullable;

/**
 * A type of ad hoc queries that has the words of another type: an array is its text format, and an object id an integer.
 *
 * @param name the name in SQL
 * @param elementType null unless the type is an array
 */
public record DerivedType(String name, @Nullable DataType elementType) {}
