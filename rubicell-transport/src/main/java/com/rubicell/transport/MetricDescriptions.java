package com.rubicell.transport;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;
import java.util.ResourceBundle;

/** Gives each metric its HELP text from {@code metrics.properties}. */
final class MetricDescriptions implements MeterFilter {
  private final ResourceBundle descriptions =
      ResourceBundle.getBundle("com.rubicell.transport.metrics", Locale.ROOT);

  static PrometheusMeterRegistry createRegistry() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().meterFilter(new MetricDescriptions());
    return registry;
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    String key = id.getName().replace('.', '_');
    return descriptions.containsKey(key)
        ? new Meter.Id(
            id.getName(),
            Tags.of(id.getTags()),
            id.getBaseUnit(),
            descriptions.getString(key),
            id.getType())
        : id;
  }
}
