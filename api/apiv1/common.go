// Package apiv1 has the API's messages, and its gRPC clients and servers.
package apiv1

import "github.com/rootfence/rootfence/api/commonv1"

// The messages of common.proto. They are generated into a package of their own, which does not import gRPC.
//
//nolint:revive // each is described where it is defined
type (
	RootEpoch           = commonv1.RootEpoch
	Error               = commonv1.Error
	Revocation          = commonv1.Revocation
	Suspension          = commonv1.Suspension
	Stop                = commonv1.Stop
	Survivor            = commonv1.Survivor
	Wait                = commonv1.Wait
	Declarations        = commonv1.Declarations
	Receipt             = commonv1.Receipt
	Permit              = commonv1.Permit
	CarrierStanding     = commonv1.CarrierStanding
	ListPermitsRequest  = commonv1.ListPermitsRequest
	ListPermitsResponse = commonv1.ListPermitsResponse
)
