# A battery just below its usable range stayed out of the plan

**Symptom.** Of 12 random schedules with 24 reversing blocks that were sold out, one delivered 96.5% of a late export. One small battery had stayed at 0 W through the imports before it.

**Cause.** An earlier export had taken that battery a few watt-hours past its end. A row with negative energy can take no share of a later export, so neither the paths nor the linear program saw a reason to charge it.

**Fix.** A re-split's plan treats a deficit of up to an eighth of a charge level as 0. The next plans see the true energy again. That schedule then delivered 99.8%. Offers do not use this rule.

**Test.** `GroupPlanTest`.
