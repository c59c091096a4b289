# `authority move-nodes` locked out clients that still used their old certificates

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** `authority status` exited 0 while the operator and a hub were connected with old certificates. After `move-nodes`, neither could connect.
- **Cause:** the step took a certificate's issue for its installation, and read the nodes' lists of old certificates only before `retire`.
- **Fix:** those lists block `move-nodes` too, but for nodes. Nodes have their own ten places in each list.
- **Tests:** `AuthorityRotationTest`, which had asserted that the step runs beside such a connection.
