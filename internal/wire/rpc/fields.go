package rpc

import "google.golang.org/protobuf/encoding/protowire"

// Field numbers in the streams' messages, for the code that reads or writes them by hand.
const (
	FieldSinkService protowire.Number = 1
	FieldSinkCalls   protowire.Number = 2
	FieldSpawnCalls  protowire.Number = 1

	FieldID     protowire.Number = 1
	FieldSpawn  protowire.Number = 2
	FieldCommit protowire.Number = 2
	FieldAdmit  protowire.Number = 3
	FieldCheck  protowire.Number = 4
	FieldSettle protowire.Number = 5

	FieldToken   protowire.Number = 1
	FieldKey     protowire.Number = 2
	FieldPayload protowire.Number = 3
)
