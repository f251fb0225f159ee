// Package coretest lets the tests of the cores script races between shards and partitions.
//
// Each group is one state machine whose entries commit at once, as in
// model/fence.pml. A script holds back chosen calls between groups, and can
// restart any group from a checkpoint. Replication has tests of its own, and
// the simulator runs the two together.
package coretest
