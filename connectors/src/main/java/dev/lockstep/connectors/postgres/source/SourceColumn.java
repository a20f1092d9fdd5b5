package dev.lockstep.connectors.postgres.source;

/**
 * A column of a source table, as {@code pg_attribute} and pgoutput describe it.
 *
 * @param type the declared type
 * @param baseType the type below all domains; pgoutput does not send it, so there it is the declared type
 */
record SourceColumn(String name, SourceType type, SourceType baseType, boolean isKey) {}
