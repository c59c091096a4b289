package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/** Revokes every certificate of {@code role:name} that was issued up to a Unix second. */
@Since(2)
public record IdentityRevocation(String caller, String role, String name, long issuedUntilSecond)
    implements DispatchEntry, RevocationEntry {
  public IdentityRevocation {
    Fields.requireIdentifier("role", role);
    Fields.requireIdentifier("name", name);
  }

  @Override
  public String getKey() {
    return role + ":" + name + "@" + issuedUntilSecond;
  }
}
