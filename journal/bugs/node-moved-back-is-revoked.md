# A node that moved back got its revoked certificate

## Found

A model that tested the operator's tools found it. A replica was moved from one host to another and back. The update
created nothing, and the replica never joined.

## Cause

The directory of the first host still existed, with the revoked certificate and an old journal.

## Fix

The update compares `[hosts]` with the configuration that it last wrote, and moves an outdated directory to
`former-nodes`.

## Cost

Those directories stay until the administrator deletes them.

## Test

`ClusterInitializerTest.givesANodeThatMovesBackANewCertificateAndAnEmptyDisk`.
