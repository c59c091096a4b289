# Open: instructions are accepted while no setpoint can be sent

**Found by.** The benchmark's history check.

**Symptom.** At `f03b770` on three shared CPUs, 2,000 of 2,000 instructions were accepted, with 26 `P1_UNSENT` violations and a wait of 12 s for a setpoint.

**Command.** `bin/rubicell bench --workload stress --batteries-per-connection 1000 --instructions-per-minute 6000 --no-link-delay --seed 1 --duration-s 20 --period-s 10`

**State.** No fix has been tried, and there is no test.
