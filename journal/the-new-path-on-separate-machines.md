# The new path on separate machines

## The question

One machine cannot give the generator, the edges and the nodes cores of their own at 150,000 effects a second, so it leaves three questions.

1. Do six servers of 8 cores carry the whole `real-fleet` with no failed effect, where release 0.7.0 [needed twelve](where-the-time-went-at-version-7.md) and failed 0.11%?
2. Where does a revoke's time go there, in bare round trips?
3. Does [the longer beat](beats-of-a-wide-cluster.md) save anything when an edge sends to twelve leaders?
