package dev.lockstep.core;

import java.util.Arrays;

/** A growable stack of ints. */
final class IntStack {
    private int[] elements = new int[0];
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void push(int element) {
        if (size == elements.length) {
            elements = Arrays.copyOf(elements, 2 * size + 4);
        }
        elements[size++] = element;
    }

    int pop() {
        return elements[--size];
    }
}
