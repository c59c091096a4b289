package com.rubicell.transport;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.ConfigurationException;
import com.rubicell.configuration.Topology;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Release;
import com.rubicell.security.AuthorityNames;
import com.rubicell.security.Credentials;
import com.rubicell.security.Pem;
import com.rubicell.security.PrivateFiles;
import com.rubicell.security.Revocations;
import com.rubicell.security.TlsProvider;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What every role needs to run as a process: configuration, the node thread, links, TLS and
 * metrics.
 *
 * <p>A node directory is named after its node and holds its credentials and {@code data}. Its
 * parent holds {@code cluster.toml}.
 */
public final class NodeContext implements AutoCloseable {
  public static final String DATA_DIRECTORY = "data";
  public static final String LOCK_FILE = "node.lock";
  private static final int WARM_UP_CONNECTION_COUNT = 40;
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeContext.class);

  /**
   * Assembles a role. It runs on the node thread before any message is delivered, so it must not
   * wait for that thread.
   */
  @FunctionalInterface
  public interface RoleStarter {
    void start(NodeContext context) throws Exception;
  }

  private final NodeId nodeId;
  private final Path nodeDirectory;
  private final FileChannel lockFile;
  private final Optional<TlsProvider> tlsProvider;
  private final Revocations revocations = new Revocations();
  private final PrometheusMeterRegistry meterRegistry = MetricDescriptions.createRegistry();
  private final EventLoopGroup nodeGroup = NettyTransport.createEventLoopGroup("node", 1);
  private final EventLoopGroup keepaliveGroup = NettyTransport.createEventLoopGroup("keepalive", 1);
  private final EventLoopGroup linkGroup =
      NettyTransport.createEventLoopGroup("links", LinkThreads.THREAD_COUNT);
  private final EventLoopGroup adminGroup = NettyTransport.createEventLoopGroup("admin", 1);
  private final ScheduledExecutorService backgroundExecutor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("background-", 0).daemon().factory());
  private final ExecutorService fileExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("installations").daemon().factory());
  private final ClusterMarker clusterMarker;
  private final RevocationFile revocationFile;
  private final LinkAuthenticator linkAuthenticator;
  private final NettyEnvironment environment;
  private final List<Runnable> shutdownTasks = new CopyOnWriteArrayList<>();
  private volatile ClusterConfiguration configuration;
  private FileTime configurationTime;

  /** The roles count the settlers of their start. */
  private final int settlerCount;

  private volatile Supplier<NodeStatus> statusSource = () -> new NodeStatus(false, Map.of());
  private volatile Supplier<Map<String, ?>> linkDetailsSource = Map::of;
  private final Map<String, AdminCommand> adminCommands = new TreeMap<>();

  /**
   * {@code failureHandler} receives the first exception on the node thread, after which no task
   * runs.
   */
  public NodeContext(Path directory, Consumer<Throwable> failureHandler) throws IOException {
    nodeDirectory = directory.toAbsolutePath().normalize();
    nodeId = NodeId.parse(String.valueOf(nodeDirectory.getFileName()));
    Path configurationFile = nodeDirectory.resolveSibling(ClusterConfiguration.FILE_NAME);
    configurationTime = PrivateFiles.readChangeTime(configurationFile);
    configuration = ClusterConfiguration.read(configurationFile);
    settlerCount = getSettings().settlerCount();
    tlsProvider =
        configuration.isPlaintext()
            ? Optional.empty()
            : Optional.of(new TlsProvider(nodeDirectory));
    lockFile =
        FileChannel.open(
            nodeDirectory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      throw new IOException("another process is running the node in " + nodeDirectory);
    }
    Files.createDirectories(getDataDirectory());
    X509Certificate authorityCertificate =
        Pem.readCertificate(nodeDirectory.resolve(Credentials.AUTHORITY_FILE));
    tlsProvider.ifPresent(
        tls -> {
          revocations.setAuthorities(tls.getAuthorities());
          tls.addRenewalListener(_ -> revocations.setAuthorities(tls.getAuthorities()));
        });
    revocationFile =
        new RevocationFile(nodeDirectory, authorityCertificate, revocations, fileExecutor);
    clusterMarker = new ClusterMarker(getDataDirectory(), authorityCertificate);
    if (clusterMarker.isForeign()) {
      throw new IOException(
          getDataDirectory()
              + " holds the data of another cluster, which has another certificate authority; move it aside");
    }
    linkAuthenticator =
        new LinkAuthenticator(
            nodeId,
            getSettings(),
            revocations,
            new Installations(nodeDirectory, nodeId, !clusterMarker.isWritten(), fileExecutor),
            new EpochFence(getDataDirectory(), getSettings().epoch(), fileExecutor));
    if (nodeId.role() != NodeRole.DISPATCH && nodeId.role() != NodeRole.METERING) {
      clusterMarker.writeFile();
    }
    environment =
        new NettyEnvironment(
            nodeId,
            nodeGroup.next(),
            keepaliveGroup.next(),
            linkGroup,
            this::createLinks,
            new MessageRouter(meterRegistry.counter("rubicell.link.unknown.messages")),
            failureHandler);
  }

  private PeerLinks createLinks(EventLoop eventLoop, BiConsumer<NodeId, ByteBuf> frameConsumer) {
    return new PeerLinks(
        nodeId,
        this::getConfiguration,
        tlsProvider,
        linkAuthenticator,
        eventLoop,
        backgroundExecutor,
        meterRegistry,
        frameConsumer);
  }

  /** Starts the role, then listens for other nodes and for monitoring. */
  @SuppressWarnings("FutureReturnValueIgnored") // The periodic task handles its own failures.
  public void start(RoleStarter starter)
      throws IOException, InterruptedException, ExecutionException {
    Gauge.builder("rubicell.build", () -> 1)
        .tags(
            "version",
            Release.VERSION,
            "commit",
            Release.COMMIT,
            "format",
            String.valueOf(FormatVersion.LATEST))
        .register(meterRegistry);
    if (configuration.allowsFaultInjection()) {
      // Journal time follows only the clock that a node starts with, so tests of dates set that.
      environment.setFaults(
          new InjectedFaults(Set.of(), 0, Long.getLong("rubicell.initialClockOffsetMillis", 0)));
    }
    getEventLoop()
        .submit(
            () -> {
              StatusMessages.registerResponder(environment, this::getStatus);
              starter.start(this);
              return this;
            })
        .get();
    Topology topology = configuration.getTopology();
    NettyTransport.listen(
        nodeGroup, getListenAddress(topology.getPeerAddress(nodeId)), environment::acceptChannel);
    if (nodeId.role() == NodeRole.DISPATCH) {
      NettyTransport.listen(
          new ServerBootstrap().group(adminGroup, linkGroup),
          getListenAddress(topology.getLinkThreadAddress(nodeId)),
          environment::acceptChannel);
    }
    if (nodeId.role() == NodeRole.DISPATCH || nodeId.role() == NodeRole.API) {
      EventLoop adminLoop = adminGroup.next();
      adminLoop.execute(
          () -> createLinks(adminLoop, (_, _) -> {}).warmUpDisconnection(WARM_UP_CONNECTION_COUNT));
    }
    registerProcessMetrics();
    var adminServer =
        new AdminServer(
            environment,
            tlsProvider,
            revocations,
            meterRegistry,
            this::getStatus,
            Map.copyOf(adminCommands),
            configuration.allowsFaultInjection());
    NettyTransport.listen(
        adminGroup, getListenAddress(topology.getAdminAddress(nodeId)), adminServer::acceptChannel);
    backgroundExecutor.scheduleWithFixedDelay(this::reloadFiles, 1, 1, TimeUnit.SECONDS);
    backgroundExecutor.scheduleWithFixedDelay(
        () -> fileExecutor.execute(revocationFile::writeIfModified), 5, 5, TimeUnit.SECONDS);
  }

  public NodeId getNodeId() {
    return nodeId;
  }

  public Environment getEnvironment() {
    return environment;
  }

  /**
   * Returns the node thread. Unlike {@link Environment#execute}, it does not stop the node when a
   * task throws.
   */
  public EventLoop getEventLoop() {
    return nodeGroup.next();
  }

  public ClusterConfiguration getConfiguration() {
    return configuration;
  }

  public ClusterSettings getSettings() {
    return configuration.getSettings();
  }

  public <T> T getSection(String name, Class<T> type) {
    return configuration.getSection(name, type);
  }

  public Path getNodeDirectory() {
    return nodeDirectory;
  }

  public Path getDataDirectory() {
    return nodeDirectory.resolve(DATA_DIRECTORY);
  }

  /** Returns the marker of the data directory. A replica writes it once its log is verified. */
  public ClusterMarker getClusterMarker() {
    return clusterMarker;
  }

  /** Returns the address on which to listen for MQTT or HTTP clients. */
  public InetSocketAddress getServiceAddress() {
    return getListenAddress(configuration.getTopology().getServiceAddress(nodeId));
  }

  /** Returns the address on which an api node serves the web console. */
  public InetSocketAddress getConsoleAddress() {
    return getListenAddress(configuration.getTopology().getConsoleAddress(nodeId));
  }

  /** Returns the address on which an api node renews device certificates. */
  public InetSocketAddress getRenewalAddress() {
    return getListenAddress(configuration.getTopology().getRenewalAddress(nodeId));
  }

  /** Returns the node's TLS material, which only a plaintext loopback cluster lacks. */
  public Optional<TlsProvider> getTlsProvider() {
    return tlsProvider;
  }

  public Revocations getRevocations() {
    return revocations;
  }

  /** Returns the registry. Gauges are read on another thread than the node thread. */
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  /** Sets the source of readiness and status, which is called on the node thread. */
  public void setStatusSource(Supplier<NodeStatus> statusSource) {
    this.statusSource = statusSource;
  }

  /** Sets the source of the status details that describe this node's links to the replicas. */
  public void setLinkDetailsSource(Supplier<Map<String, ?>> linkDetailsSource) {
    this.linkDetailsSource = linkDetailsSource;
  }

  /** Sets whether this replica started on an empty disk and has not recovered since. */
  public void setDiskBlank(boolean isDiskBlank) {
    linkAuthenticator.setDiskBlank(isDiskBlank);
  }

  /** Serves {@code PUT path} on the admin port. Must be called by the {@link RoleStarter}. */
  public void addAdminCommand(String path, AdminCommand command) {
    adminCommands.put("PUT " + path, command);
  }

  /** Must be called on the node thread. */
  public NodeStatus getStatus() {
    NodeStatus status = statusSource.get();
    Map<String, Object> details = new TreeMap<>(status.details());
    details.put("version", Release.VERSION);
    details.put("commit", Release.COMMIT);
    details.put("format", FormatVersion.LATEST);
    details.put("settler_count", settlerCount);
    details.put("replica_hosts_digest", configuration.getTopology().computeReplicaDigest());
    details.put("node_thread", environment.getTaskMonitor().describeLoad());
    tlsProvider.ifPresent(
        tls -> {
          details.put("authorities", new TreeSet<>(tls.getAuthorities().names()));
          details.put(
              "certificate_issuer",
              AuthorityNames.getIssuerName(tls.getCredentials().certificate()));
          details.put(
              "outgoing_certificates", revocations.listOutgoingHolders(System.currentTimeMillis()));
        });
    details.putAll(linkDetailsSource.get());
    return new NodeStatus(status.ready(), details);
  }

  /** Runs {@code task} every second on a background thread. It must not throw. */
  public void addReloadTask(Runnable task) {
    var _ = backgroundExecutor.scheduleWithFixedDelay(task, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Adds a task for an orderly stop. Tasks run last first, off the node thread while it still runs,
   * and may block briefly.
   */
  public void addShutdownTask(Runnable task) {
    shutdownTasks.add(task);
  }

  @Override
  public void close() throws IOException {
    setStatusSource(() -> new NodeStatus(false, Map.of("stopping", true)));
    shutdownTasks.reversed().forEach(Runnable::run);
    keepaliveGroup
        .shutdownGracefully(0, 1, TimeUnit.SECONDS)
        .awaitUninterruptibly(2, TimeUnit.SECONDS);
    adminGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    linkGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    nodeGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    backgroundExecutor.shutdownNow();
    fileExecutor.close();
    lockFile.close();
  }

  /** A loopback host listens only on loopback; any other listens on all interfaces. */
  private static InetSocketAddress getListenAddress(InetSocketAddress address) {
    return Topology.isLoopback(address.getHostString())
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : new InetSocketAddress(address.getPort());
  }

  private void registerProcessMetrics() {
    new JvmMemoryMetrics().bindTo(meterRegistry);
    new ProcessorMetrics().bindTo(meterRegistry);
    new FileDescriptorMetrics().bindTo(meterRegistry);
    new UptimeMetrics().bindTo(meterRegistry);
    new DiskSpaceMetrics(getDataDirectory().toFile()).bindTo(meterRegistry);
    tlsProvider.ifPresent(
        tls ->
            Gauge.builder(
                    "rubicell.certificate.expiry.timestamp.seconds",
                    () -> tls.getExpiry().getEpochSecond())
                .register(meterRegistry));
  }

  /** Picks up renewed certificates and changed hosts. Every other setting needs a restart. */
  private void reloadFiles() {
    tlsProvider.ifPresent(TlsProvider::reloadIfModified);
    Path configurationFile = nodeDirectory.resolveSibling(ClusterConfiguration.FILE_NAME);
    try {
      FileTime changeTime = PrivateFiles.readChangeTime(configurationFile);
      if (!changeTime.equals(configurationTime)) {
        configurationTime = changeTime;
        ClusterConfiguration previous = configuration;
        configuration = previous.withHostsOf(ClusterConfiguration.read(configurationFile));
        LOGGER.info("loaded [hosts] from {}", configurationFile);
      }
    } catch (IOException | ConfigurationException e) {
      LOGGER.error("keeping the previous [hosts]: {}", e.toString());
    }
  }
}
