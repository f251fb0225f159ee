package rpc

import "google.golang.org/protobuf/encoding/protowire"

// Field numbers in the streams' messages, for the client, which puts a batch together from encoded requests.
const (
	FieldSinkService protowire.Number = 1
	FieldSinkCalls   protowire.Number = 2
	FieldSpawnCalls  protowire.Number = 1
	FieldCarriers    protowire.Number = 2

	FieldID     protowire.Number = 1
	FieldSpawn  protowire.Number = 2
	FieldCommit protowire.Number = 2
	FieldAdmit  protowire.Number = 3
	FieldCheck  protowire.Number = 4
	FieldSettle protowire.Number = 5

	// FieldWholeReceipt is in a CommitRequest, an AdmitRequest and a SettleRequest.
	FieldWholeReceipt protowire.Number = 15
)
