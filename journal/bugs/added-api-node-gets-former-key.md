# An api node that was added again got its former receipt key

**Found by** a model that read the code.

**Symptom.** The guide promises a new key, but a node that had been removed signed with its old one again.

**Cause.** `cluster update` took a key from any directory of that name, as it must for a node that moves.

**Fix.** An api node that the previous `[hosts]` lacks gets a new key.

**Test.** `ClusterInitializerTest.givesAnApiNodeThatIsAddedAgainANewReceiptKey`.
