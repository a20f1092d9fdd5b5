package dev.lockstep.transport.rpc;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The field number of a record component or sealed subtype that was added to a stored type after its first release.
 *
 * <p>The members without this annotation are numbered from 1, components in declaration order and subtypes in name
 * order, so they must not be reordered or removed, nor subtypes renamed. A number is never reused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE})
public @interface Tag {
    int value();
}
