/** Certificates, identities, revocations and TLS contexts. */
package com.rubicell.security;
