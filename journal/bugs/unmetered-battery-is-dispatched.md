# A battery whose readings were all refused stayed in dispatch

**Found by** a model that read the gateway's code.

**Symptom.** A battery whose every reading was refused `exceeds_rating`, as with a wrong unit, stayed `available`. None of its energy was counted.

**Cause.** Only valid readings reached the detection of non-delivery.

**Fix.** After 45 such refusals of recent readings without a valid one, it is `not_delivering` in both directions. That lasts 5 minutes, because its readings are valid as soon as it is idle.

**Cost.** After a wrong rating is corrected, the battery returns up to 5 minutes later.

**Test.** `BatteryHealthTest.batteryWhoseReadingsAllExceedItsRatingIsNotDispatched`.
