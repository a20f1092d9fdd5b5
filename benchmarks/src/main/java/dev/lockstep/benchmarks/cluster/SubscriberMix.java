package dev.lockstep.benchmarks.cluster;

import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.client.SubscriptionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Chooses the subscriptions of dashboards, alerting services and downstream tables. */
final class SubscriberMix {
    private static final int DASHBOARD_VIEW_COUNT = 3;
    private static final Duration DASHBOARD_INTERVAL = Duration.ofMillis(250);

    private final Workload workload;
    private final List<ViewProfile> views;
    private final double[] cumulativeZipfWeights;
    private final SplittableRandom random = new SplittableRandom(1);

    SubscriberMix(Workload workload, List<ViewProfile> views) {
        this.workload = workload;
        this.views = views;
        cumulativeZipfWeights = new double[views.size()];
        double total = 0;
        for (int index = 0; index < views.size(); index++) {
            total += 1.0 / (index + 1);
            cumulativeZipfWeights[index] = total;
        }
    }

    /** Draws views by Zipf(1). The first dashboards each include a different view, so that all views are covered. */
    SubscriptionRequest createDashboardRequest(int index) {
        Set<Integer> viewIndexes = new LinkedHashSet<>();
        if (index < views.size()) {
            viewIndexes.add(index);
        }
        while (viewIndexes.size() < Math.min(DASHBOARD_VIEW_COUNT, views.size())) {
            viewIndexes.add(drawViewIndex());
        }
        List<ViewProfile> chosen = viewIndexes.stream().map(views::get).toList();
        SubscriptionRequest request =
                SubscriptionRequest.of(chosen.stream().map(ViewProfile::name).toList());
        for (ViewProfile view : chosen) {
            String filter = view.drawFilter(random);
            request = filter == null ? request : request.withFilter(view.name(), filter);
        }
        return request.withMinInterval(DASHBOARD_INTERVAL);
    }

    /** Returns the views with constant columns, the invariants, and one alert view. */
    SubscriptionRequest createAlertRequest(int index) {
        Set<String> names = new LinkedHashSet<>();
        workload.getConstantColumns().forEach(column -> names.add(column.substring(0, column.indexOf('.'))));
        views.stream().filter(ViewProfile::isInvariant).forEach(view -> names.add(view.name()));
        List<ViewProfile> candidates = views.stream()
                .filter(view -> view.name().matches(workload.getAlertViewPattern()))
                .toList();
        List<ViewProfile> smallCandidates =
                candidates.stream().filter(view -> !view.isLarge()).toList();
        List<ViewProfile> choices = smallCandidates.isEmpty() ? candidates : smallCandidates;
        names.add(choices.get(index % choices.size()).name());
        return SubscriptionRequest.of(List.copyOf(names));
    }

    /** Returns up to {@code count} different views: the principal ones, then others at even steps. */
    List<String> chooseDownstreamViews(int count) {
        List<String> names = new ArrayList<>(workload.getPrincipalViewNames());
        List<String> others = views.stream()
                .filter(view -> !view.isLarge() && !names.contains(view.name()))
                .map(ViewProfile::name)
                .toList();
        int otherCount = Math.min(count - names.size(), others.size());
        for (int index = 0; index < otherCount; index++) {
            names.add(others.get(index * others.size() / otherCount));
        }
        return names.subList(0, Math.min(count, names.size()));
    }

    private int drawViewIndex() {
        double weight = random.nextDouble(cumulativeZipfWeights[views.size() - 1]);
        int index = 0;
        while (cumulativeZipfWeights[index] <= weight) {
            index++;
        }
        return index;
    }
}
