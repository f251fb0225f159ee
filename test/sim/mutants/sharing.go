package main

const (
	sharedRole  = "internal/replica/sharedrole.go"
	sharedStore = "internal/replica/store/tenant.go"
)

// sharingMutants has the rules of a log that several partitions share.
var sharingMutants = []mutant{
	{"one-tenant-clears-the-log", []edit{{sharedRole, "if t.log.cleared == len(", "if 0 < len("}}},
	{"two-proposals-at-one-index", []edit{{sharedRole, "if t.inNext || ", "if "}}},
	{"neighbors-share-one-length", []edit{{sink + "renewals.go", "reply.Neighbors[i],", "[]*pb.Renewed{reply}[0*i],"}}},
	{"nobody-wakes-to-renew", []edit{{sink + "renewals.go", "if rs.keeper != v {", "if true {"}}},
	{"unknown-tenant-is-skipped", []edit{
		{"internal/replica/apply.go", " || r.lacksTenantFor(u.batches)", ""},
		{"internal/replica/sharedlog.go", "if !yield(t, data) {", "if t != nil && !yield(t, data) {"},
	}},
	{"root-at-an-unfounded-service", []edit{
		{"internal/core/authority/admit.go", "if isBeingFounded(m, service) &&", "if false &&"},
	}},
	{"tenants-share-keys", []edit{{sharedStore, "uint32(t)), key[1:]", "uint32(t)/2), key[1:]"}}},
	{"scan-reaches-the-next-tenant", []edit{{sharedStore, "(t+1).key(", "(t+9).key("}}},
}
