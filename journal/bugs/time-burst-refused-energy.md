# A burst of time records made the gateway refuse metered energy

**Found by** a model that tested readings with the unchanged example battery.

**Symptom.** While journal time slewed back, a 5,000 W battery that was dispatched at 4,500 W had the first reading of each instruction
refused as `exceeds_rating`: 35,379 of 89,869 J were never counted.

**Cause.** The gateway sent 30 `time` records at once to a clock that was ahead, if the *past* second was nearly idle. That lengthened the
*next* second to as much as 3.25 s, and nothing kept the battery idle in it. For a hub it looked at one message only. Single records 1,000 ms
apart could also fall into one second of 1,075 ms, which makes 115%.

**Fix.** No bursts. Records are 1,250 ms apart, on a timer, which gives 60 ms a second against the 50 at which journal time slews.
`BatteryClient` and the example battery also step back at most once in 1.1 s, because a stalled link delivers records together. Every live
reading is now checked for a wrong clock; before, only the last of a message was.

Keeping bursts for batteries that are not dispatched was rejected: a household's own load can start in any second.

**Cost.** A clock that is an hour ahead returns in 17 hours instead of 1.4, unless the battery restarts. Earlier firmware still takes
every step when a stalled link delivers several records together.

**Tests.** `BatteryHealthTest.earlyClockIsSteppedBackAtMostOnceInEachOfItsSeconds`, which replaces the test that required the burst, and
`BatteryClientTest.stepsBackOnceForTimeRecordsThatArriveWithinOneSecond`.
