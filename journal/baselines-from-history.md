# Baselines from history

**Problem.** A booking gets the measured baseline of the time at which it is accepted. One for tomorrow evening, booked at noon, is paid against noon's output. Few aggregators have a forecast to import,
and an imported one is the payee's word.

## Where the method runs

| Option | Result |
|---|---|
| In settlement | A bundle would need up to 35 days of other statements, and a late reading would revise later periods. |
| In the command, as a generated file | No other client gets it, and the journal does not say where the values came from. |
| **In the api node, as an entry with its method and sources** | Settlement treats it as an imported baseline. `audit` runs the same class on the statements that it has verified. |

A separate record beside an ordinary baseline entry was rejected, because an audit would also have to show that the two agree.

## What the payee can still choose

A list of sources alone would let it pick days and revisions. The method therefore has one free input, the latest period, and reads each like day's last revision up to that period's seal.
The audit derives the list again, and compares it. The payee can still choose when to run the command, and can import a file afterwards.

The mean is for one expected battery, times the latest statement's count. The leader's present count would be up to an hour newer, but no statement shows it to an auditor. A fleet that grows by a tenth in a week would otherwise be paid for the new homes' own use. Scaling by the counted readings was rejected:
settlement counts a battery that is offline as idle, so the baseline must not assume that it runs.

## A wrong guess

The first version subtracted ineligible energy. On a cluster whose history was uploaded after a backdated enrolment, all of it was ineligible, and homes of 400 W got a baseline of 0 W.
Counting it would let anyone write a history. Such a day is now left out.

## Cost

On 4 shared CPUs, with periods of 60 s and a day of history, the command took 3.5 s for 1,159 periods, including its own start. It reads each like period's statement once: about 250 for a day of half hours
if no region was instructed, and at most 1,200.
