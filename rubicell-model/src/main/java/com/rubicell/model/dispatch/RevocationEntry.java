package com.rubicell.model.dispatch;

/** An entry that revokes certificates. */
public interface RevocationEntry {
  /** Returns a serial number, or {@code role:name@second} for an {@link IdentityRevocation}. */
  String getKey();
}
