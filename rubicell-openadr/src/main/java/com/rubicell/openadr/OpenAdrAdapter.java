package com.rubicell.openadr;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.client.statement.StatementClient;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running OpenADR client. It stores nothing, so any number of instances may run or be killed. */
public final class OpenAdrAdapter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenAdrAdapter.class);

  /** Each poll may open a connection, and an api node allows an identity only 256. */
  private static final int MAX_NOTIFIED_POLL_COUNT = 32;

  /** These have their own limit, so that a notification never waits behind them. */
  private static final int MAX_PERIODIC_POLL_COUNT = 8;

  private final AdapterConfiguration configuration;
  private final VtnClient server;
  private final String bearerToken;
  private final WebhookServer webhookServer;
  private final List<Thread> threads = new ArrayList<>();

  /** Starts to follow events. {@code administrator} is used only for targets that are zones. */
  public OpenAdrAdapter(
      AdapterConfiguration configuration, ApiClient operator, ApiClient administrator)
      throws IOException {
    this.configuration = configuration;
    Thread.ofPlatform().name("warm-up").daemon().start(EventWarmUp::runWarmUp);
    // Instances behind one webhook_url share a subscription, so they need the same token.
    bearerToken = Ids.computeHash("webhook", configuration.readClientSecret());
    server = new VtnClient(configuration);
    var operatorClient = new OperatorClient(operator);
    var measurements = new RegionMeasurements(operatorClient, new StatementClient(operator));
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Timer acknowledgementTimer =
        Timer.builder("rubicell.openadr.acknowledgement")
            .description(
                "From a notification's arrival until the cluster has accepted its first change.")
            .serviceLevelObjectives(
                IntStream.of(
                        5, 10, 15, 20, 25, 30, 40, 50, 60, 70, 80, 100, 150, 250, 500, 1000, 5000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
    List<TargetWorker> workers = new ArrayList<>();
    for (AdapterConfiguration.Target target : configuration.targets()) {
      Reconciler reconciler =
          target.isZone()
              ? new ZoneReconciler(
                  new RestrictionClient(administrator), target.id(), configuration.getIdPrefix())
              : new RegionReconciler(configuration, operatorClient, target.id());
      workers.add(
          new TargetWorker(
              configuration,
              target,
              server,
              reconciler,
              acknowledgementTimer,
              new Reporter(server, measurements, configuration.clientName(), target)));
      workers.getLast().registerMetrics(registry);
    }
    webhookServer = new WebhookServer(bearerToken);
    if (configuration.listenAddress().isPresent()) {
      webhookServer.serveWebhook(
          configuration,
          configuration.listenAddress().get(),
          event -> workers.forEach(worker -> worker.handleNotification(event)));
    }
    if (configuration.metricsAddress().isPresent()) {
      webhookServer.serveMetrics(configuration.metricsAddress().get(), registry::scrape);
    }
    operatorClient.connect();
    LOG.info("following {} targets at {}", workers.size(), configuration.serverUrl());
    var periodicPermits = new Semaphore(MAX_PERIODIC_POLL_COUNT, true);
    var notifiedPermits = new Semaphore(MAX_NOTIFIED_POLL_COUNT, true);
    for (TargetWorker worker : workers) {
      threads.add(
          Thread.startVirtualThread(() -> worker.followEvents(periodicPermits, notifiedPermits)));
    }
    configuration
        .webhookUrl()
        .ifPresent(url -> threads.add(Thread.startVirtualThread(() -> maintainSubscription(url))));
  }

  /** Blocks until this adapter is closed. */
  public void awaitTermination() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    webhookServer.close();
    server.close();
  }

  /** Writes the subscription at the start, and again whenever the server has lost it. */
  private void maintainSubscription(URI url) {
    var subscription =
        new Model.Subscription(
            "",
            configuration.clientName(),
            configuration.targets().stream().map(AdapterConfiguration.Target::name).toList(),
            List.of(
                new Model.ObjectOperation(
                    List.of("EVENT"),
                    List.of("CREATE", "UPDATE", "DELETE"),
                    url.toString(),
                    bearerToken)));
    boolean isWritten = false;
    try {
      while (true) {
        try {
          Optional<Model.Subscription> existing =
              server
                  .listObjects("/subscriptions", Map.of("clientName", configuration.clientName()))
                  .stream()
                  .map(json -> Model.bind(json, Model.Subscription.class))
                  .filter(
                      each ->
                          each.objectOperations().stream()
                              .anyMatch(
                                  operation -> operation.callbackUrl().equals(url.toString())))
                  .findFirst();
          if (existing.isEmpty()) {
            server.send("POST", "/subscriptions", subscription);
            LOG.info("subscribed {}", url);
          } else if (!isWritten) {
            server.send(
                "PUT",
                VtnClient.getObjectPath("/subscriptions", existing.get().id()),
                subscription);
          }
          isWritten = true;
        } catch (IOException | IllegalArgumentException e) {
          LOG.warn(
              "cannot subscribe {}, so events arrive by polling only: {}", url, e.getMessage());
        }
        Thread.sleep(configuration.pollInterval());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
