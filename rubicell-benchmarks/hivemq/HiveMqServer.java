import com.hivemq.configuration.service.InternalConfigurations;
import com.hivemq.embedded.EmbeddedHiveMQ;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs HiveMQ on loopback until standard input ends. The arguments are a directory and a port. */
final class HiveMqServer {
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Files.writeString(
        directory.resolve("config.xml"),
        """
        <hivemq>
          <listeners>
            <tcp-listener><port>%s</port><bind-address>127.0.0.1</bind-address></tcp-listener>
          </listeners>
          <persistence><mode>in-memory</mode></persistence>
          <anonymous-usage-statistics><enabled>false</enabled></anonymous-usage-statistics>
        </hivemq>
        """
            .formatted(arguments[1]));
    InternalConfigurations.AUTH_DENY_UNAUTHENTICATED_CONNECTIONS.set(false);
    EmbeddedHiveMQ.builder().withConfigurationFolder(directory).withDataFolder(directory.resolve("data"))
        .withExtensionsFolder(Files.createDirectory(directory.resolve("extensions"))).build().start().join();
    Files.createFile(directory.resolve("ready"));
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }
}
