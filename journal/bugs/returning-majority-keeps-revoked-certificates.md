# A majority that returned to former hosts kept revoked certificates

## Found

A model that tested the operator's tools moved two hosts, revoked their old certificates, rotated a key, and then restored onto
the former hosts. Dispatch never started, and a settler lacked its rotated key.

## Cause

`cluster update` took any returning majority for a reverted edit, and left its directories unchanged.

## Fix

Those nodes keep their data, and get a new certificate and their current signing keys. The warning no longer says that their disks
are emptied.

## Cost

After a reverted edit, the cluster directory has newer certificates than the hosts until they are copied.

## Test

`ClusterInitializerTest.givesAReturningMajorityNewCertificatesAndItsCurrentKeys`.
