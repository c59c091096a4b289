package com.rubicell.cli;

import com.rubicell.audit.AuditStatementsCommand;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** The {@code audit} command. */
public final class AuditCommand extends AuditStatementsCommand {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  protected ApiClient createApiClient() throws IOException {
    return connection.createApiClient(AccessRole.AUDITOR);
  }
}
