package dev.lockstep.expression.pattern;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the successive matches of a regular expression in a text, as PostgreSQL does, without backtracking. */
public final class RegexMatcher {
    /** SQL can refer to no later group. */
    private static final int MAX_GROUP = 9;

    private static final int MAX_CACHED_SIZE = 200_000;
    private static final Cache<Source, Regex> COMPILED = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_SIZE)
            .<Source, Regex>weigher((_, regex) -> regex.size())
            .executor(Runnable::run)
            .build();

    private final Regex regex;
    private final Subject subject;
    private int searchIndex;
    private int start;
    private int end;
    private int @Nullable [] groupBounds;

    private record Source(String pattern, String flags) {}

    /** {@code flags} holds PostgreSQL's option letters. An invalid pattern or flag throws. */
    public RegexMatcher(String text, String pattern, String flags) {
        Source source = new Source(pattern, flags);
        // Parsing charges a work budget, which may pause the thread, so it must not hold a lock of the cache.
        Regex cached = COMPILED.getIfPresent(source);
        regex = cached != null ? cached : RegexParser.parse(pattern, flags);
        if (cached == null) {
            COMPILED.put(source, regex);
        }
        subject = new Subject(text);
    }

    /** Advances to the leftmost match after the previous one, and returns whether there is one. */
    public boolean findNext() {
        String text = subject.getText();
        if (searchIndex > text.length()) {
            return false;
        }
        int shortestAdjustment = regex.root().preference() == Subexpression.Preference.SHORTEST ? 1 : 0;
        start = Scan.NO_MATCH;
        groupBounds = null;
        // Only a path that starts at or before this index can improve on the match so far.
        int lastOrigin = text.length();
        for (Scan scan = new Scan(regex.automaton(), subject, searchIndex); ; scan.advance()) {
            if (start == Scan.NO_MATCH) {
                scan.skipIfIdle(regex.skippableCharacters());
                scan.startPath();
            }
            if (scan.getMatchOrigin() != Scan.NO_MATCH && scan.getMatchOrigin() <= lastOrigin) {
                start = scan.getMatchOrigin();
                end = scan.getIndex();
                lastOrigin = start - shortestAdjustment;
            }
            if (scan.getIndex() == text.length() || (start != Scan.NO_MATCH && !scan.hasPathFrom(lastOrigin))) {
                break;
            }
        }
        searchIndex = end;
        if (start == end) {
            searchIndex = end < text.length() ? text.offsetByCodePoints(end, 1) : end + 1;
        }
        return start != Scan.NO_MATCH;
    }

    public int getStart() {
        return start;
    }

    public int getEnd() {
        return end;
    }

    public int getGroupCount() {
        return regex.groupCount();
    }

    /** Returns the counter of all work on this text. */
    public StepCounter getSteps() {
        return subject.getSteps();
    }

    /** Returns the text of a group from 1 to 9, or of the whole match for 0; null if the group took no part. */
    public @Nullable String getGroup(int group) {
        if (groupBounds == null) {
            groupBounds = new int[2 * (MAX_GROUP + 1)];
            Arrays.fill(groupBounds, Scan.NO_MATCH);
            SubexpressionBuilder.capture(regex.root(), 0).locateGroups(subject, start, end, groupBounds);
        }
        return groupBounds[2 * group] == Scan.NO_MATCH
                ? null
                : subject.getText().substring(groupBounds[2 * group], groupBounds[2 * group + 1]);
    }
}
