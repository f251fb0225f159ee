# One setting orders the leaders' zones

## The problem

`init` spreads leaders over all machines. In three regions, two thirds of the calls then cross one before they begin, and a revoke crosses again between its shard and each partition.
Gathering the leaders took a spare node and two or three moves of each group.

## The choice

The first member of a group in the map is its preferred leader, so the control group could have reordered the members. But every later move, growth or added service would have had to keep that order, and taking the setting back would have lost the spread.
So the map has a list of zones, and each replica sorts the members by it. Within a zone, the members' own order still decides.

A leader hands over to any fit member of a better zone, and not only to the first. So when the first zone is lost and the third wins the election, the second takes over two seconds later.

A preferred zone may be the far one, which [would otherwise stand back](slow-links.md). There the operator's word counts, unless the zone's links are much slower than they used to be.

The list is empty by default. Zones of one region are 2 ms apart, which costs less than giving a third of the machines all the leaders' work. We reasoned that, and did not measure it.

## Figures

Three machines as processes on a shared machine, with round trips of 30 ms between a and b, 50 between b and c, and 70 between a and c. The caller is in a, with 100 effects and 8 revokes a second. These are medians, in ms.

| | effect | acknowledgement | certificate |
|---|--:|--:|--:|
| the round trips alone | 30 | 60 | 90 |
| no setting | 65 | 157 | 189 |
| `["a", "b"]`, on 8 cores of its own | 36 | 68 | 101 |
| the same, on crowded cores | 37 | 70 | 104 |
| b is lost: the round trips alone | 70 | 140 | 210 |
| `["a", "b"]`, on 8 cores of its own | 77 | 148 | 221 |
| the same, on crowded cores | 93 | 182 | 257 |

A root has no home zone of its own, so callers in the other regions pay one more round trip.

## A second reading

Repair knew nothing of the list. To give a node in a fourth zone its share, it took a group's only replica out of the first zone, and the leader left for good. It also replaced a lost node of the first zone with any spare.
Now a share moves no replica to a later zone, and a repair takes only the fit spares of the best zone. The price is that a repair does not copy to the spares of several zones at once, and a node in the last zone may get no share.
