# A follower stopped at an entry that its leader could not read

**Found by** a model that read the consensus code. A simulated cluster confirmed it.

## How it showed

An entry was corrupt on the leader, and archived and deleted on another peer. A lagging or empty third replica did not catch up in 60 s.

## Cause

No peer can repair such an entry, and the follower pulled only from the leader.

## Fix

After three requests without a response, it tries each peer in turn. One that has deleted the entry makes it restart its log and fetch a snapshot. The rules for accepting a batch are unchanged.

## Cost

None.

## Tests

`StorageFaultTest.copiesFromAnotherPeerIfTheLeaderCannotReadAnArchivedEntry`.
