# Open: feasible instructions are refused after a gateway fails

**Found by.** A model that checked the promises under load.

**Symptom.** At `f03b770` on six shared CPUs, 13 of 2,007 instructions were refused `insufficient_capacity`. Reconnection took up to 9.2 s, while a failed gateway's batteries stay available for 6 s.

**Command.** `bin/rubicell bench --scale 0.05 --seed 92001 --workload emergency --quiet-s 30 --event 40000,kill,dispatch_leader,2000 --event 55000,kill,gateway,2000 --event 75000,kill,dispatch_leader,2000`

**State.** No fix has been tried, and there is no test.
