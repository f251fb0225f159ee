//nolint:revive // The methods differ only in their types, and need no comment each.
package pb

import "github.com/rootfence/rootfence/api/apiv1"

// This file is written by hand. It pairs each request with its reply, which makes it a replica.Request.

// Requests to the control group.

func (*WatchControl) ReplyType() *ControlState  { return nil }
func (*ChangeControl) ReplyType() *ControlState { return nil }
func (*RaiseVersion) ReplyType() *ControlState  { return nil }
func (*Repair) ReplyType() *ControlState        { return nil }
func (*Founded) ReplyType() *Empty              { return nil }
func (*FirstUpstream) ReplyType() *Empty        { return nil }
func (*ConfiguredHeaders) ReplyType() *Empty    { return nil }
func (*RecordEvent) ReplyType() *Empty          { return nil }

func (*FindEdgesBehind) ReplyType() *EdgesBehind { return nil }

func (*KeepCut) ReplyType() *Empty                               { return nil }
func (*NoteToolServer) ReplyType() *apiv1.NoteToolServerResponse { return nil }
func (*NoteSecrets) ReplyType() *apiv1.NoteSecretsResponse       { return nil }

// Requests to the control group about reading the archive through.

func (*GetScrub) ReplyType() *Scrub { return nil }
func (*Scrub) ReplyType() *Empty    { return nil }

// Requests to an authority shard, from an API.

func (*Authorize) ReplyType() *apiv1.RootEpoch   { return nil }
func (*Spawns) ReplyType() *SpawnReplies         { return nil }
func (*Rebinds) ReplyType() *CarrierResultsList  { return nil }
func (*CheckRoots) ReplyType() *Empty            { return nil }
func (*Cut) ReplyType() *Revocations             { return nil }
func (*Await) ReplyType() *Revocations           { return nil }
func (*Pin) ReplyType() *Pin                     { return nil }
func (*SelectRoots) ReplyType() *RootPage        { return nil }
func (*ListRoots) ReplyType() *RootPage          { return nil }
func (*Inspect) ReplyType() *RootDetail          { return nil }
func (*AwaitFinal) ReplyType() *RootDetails      { return nil }
func (*StoreRevisions) ReplyType() *Empty        { return nil }
func (*ListUnsigned) ReplyType() *UnsignedPage   { return nil }
func (*ListAmendable) ReplyType() *AmendablePage { return nil }

// Requests that renew, finish, block and suspend roots. The last goes to a partition.

func (*RenewRoot) ReplyType() *apiv1.RenewResponse { return nil }
func (*Finish) ReplyType() *Revocations            { return nil }
func (*StopCarrier) ReplyType() *StopState         { return nil }
func (*FinishCarrier) ReplyType() *OtherRoots      { return nil }
func (*SetBlock) ReplyType() *BlockRecord          { return nil }
func (*BlockRecord) ReplyType() *BlockRecord       { return nil }
func (*ListBlocks) ReplyType() *Blocks             { return nil }
func (*GetOwners) ReplyType() *Owners              { return nil }
func (*ListShared) ReplyType() *SharedLists        { return nil }
func (*Suspend) ReplyType() *SuspensionStates      { return nil }
func (*Resume) ReplyType() *SuspensionStates       { return nil }
func (*AwaitSteps) ReplyType() *StepsReached       { return nil }

func (*ChangeServiceSuspensions) ReplyType() *ControlState { return nil }
func (*ConfirmEnded) ReplyType() *Empty                    { return nil }
func (*AwaitServiceStep) ReplyType() *ServiceStepReached   { return nil }

// Requests to an authority shard, from another group.

func (*Enroll) ReplyType() *SpawnReplies       { return nil }
func (*Adopts) ReplyType() *CarrierResultsList { return nil }
func (*Releases) ReplyType() *Releases         { return nil }
func (*GetEnded) ReplyType() *Ended            { return nil }
func (*Renew) ReplyType() *Renewed             { return nil }
func (*Delivered) ReplyType() *Empty           { return nil }

// Requests to a sink partition.

func (*Ops) ReplyType() *Results                       { return nil }
func (*Deliver) ReplyType() *Delivered                 { return nil }
func (*ListAcceptances) ReplyType() *AcceptancePage    { return nil }
func (*ListPermits) ReplyType() *PermitPage            { return nil }
func (*AwaitFence) ReplyType() *Empty                  { return nil }
func (*GetAmendments) ReplyType() *PartitionAmendments { return nil }

// An operator's reads, of a partition and of a shard.

func (*GetActivity) ReplyType() *apiv1.Activity { return nil }
func (*ListCuts) ReplyType() *CutRuns           { return nil }

// Requests for observe mode, to the control group and to a shard.

func (*Observation) ReplyType() *Empty  { return nil }
func (*MarkObserved) ReplyType() *Empty { return nil }

// Requests to a shard, for an identity provider's event.

func (*SelectSubject) ReplyType() *SubjectPage { return nil }
func (*FindSignal) ReplyType() *SignalState    { return nil }
func (*SignalDone) ReplyType() *Empty          { return nil }
func (*ClaimSignal) ReplyType() *Empty         { return nil }
func (*FixSignal) ReplyType() *FixSignal       { return nil }

// Requests to a shard, from the node that sends its events.

func (*Subscribe) ReplyType() *Empty      { return nil }
func (*ReadEvents) ReplyType() *EventPage { return nil }
func (*EventsSent) ReplyType() *Empty     { return nil }

// Requests about the archive, to a shard or a partition.

func (*GetPosition) ReplyType() *Position  { return nil }
func (*FindRows) ReplyType() *ArchivedRows { return nil }

// Requests to any group.

func (*GetServiceUse) ReplyType() *ServiceUse { return nil }

func (*GetGauges) ReplyType() *Gauges    { return nil }
func (*ListAudit) ReplyType() *AuditPage { return nil }
