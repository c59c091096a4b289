# Feasible instructions were refused after a gateway failed

**Found by.** A model that checked the promises under load.

**Symptom.** At `f03b770` on six shared CPUs, 13 of 2,007 instructions were refused `insufficient_capacity`. Reconnection took up to 9.2 s, while a failed gateway's batteries stay available for 6 s.

**Command.** `bin/rubicell bench --scale 0.05 --seed 92001 --workload emergency --quiet-s 30 --event 40000,kill,dispatch_leader,2000 --event 55000,kill,gateway,2000 --event 75000,kill,dispatch_leader,2000`

**Cause.** The 6 s assumed that the other gateways complete all handshakes in that time. On four busy CPUs, 4,500 batteries took 16 s, and 222 instructions were refused.

**Fix.** The batteries stay available for as long as the rosters grow by 0.5% in 2 s, up to `hold_timeout_s`. If none return, they are `offline` after 6 s as before. [A later rule](../changing-gateway.md) replaced this one.

**Result.** On six CPUs, nothing was refused although reconnection took 15 s. On four busy ones it took 35 s, and 403 instructions were refused.

**Cost.** During a slow reconnection, a battery is replaced up to 9 s later. If its lease ends first, its region is below its level. An instruction that needs it gets its power when it returns.

**Test.** `GatewayLossTest`.
