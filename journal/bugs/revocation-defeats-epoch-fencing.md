# Revoked machines of an old epoch were not fenced

## Found

A model that tested the restore replaced two of three hosts, restored, and revoked the old nodes' certificates. When the old hosts booted,
their api node accepted a cease, with a receipt, that the restored cluster never had.

## Cause

A node learns that its epoch has ended from a restored replica's hello. The replica refused a revoked certificate before it sent one.

## Fix

A peer of an earlier epoch gets the hello if its certificate names it, whether or not that is revoked. Its link is then refused for the epoch.

## Cost

The holder of a revoked node certificate can read a hello: the format versions, the epoch and two installation times.

## Test

`NodeContextTest.closesEveryLinkOnceAReplicaAnswersWithALaterEpoch`.
