# A listing omitted a published statement after all settlers restarted

## How it showed

A model acting as a tester killed every node after a statement was published, and before its seal was synced. Listings then answered 200 without it, `audit` reported a fork, and `invoice` gave 139 pence for 388.

## Cause

A listing checked for missing statements only if a settler had not answered. It assumed that the publisher still has what it published.

## Fix

It also checks if a settler lacks a statement that was signed or journaled before its start. Checking always would fail listings whenever a publication takes over 500 ms.

## Test

`SettlerClientTest.refusesAListingOfAllSettlersIfOneMayHavePublishedBeforeItsRestart` and `StatementStoreTest.namesAStatementAsMissingOnceAPeerMayHavePublishedIt`.
