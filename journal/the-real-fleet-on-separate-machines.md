# The real fleet on separate machines

## The questions

One machine of 32 cores carries `real-fleet` at 90,000 effects a second, and a quarter of its cores then go to the generator. That leaves three questions which only more machines can answer.

1. Do six servers of 8 cores carry all 150,000, with the generators apart? The goal is a certificate's p99 of 50 ms, and no failed effect.
2. Do the promises hold when a machine, a zone or the whole cluster loses power? Killed processes on one machine keep what they had not synced.
3. If six carry it, do 24 carry four times the fleet, within 1.5 times the wait?
