package permitid

// AnyPayload stands in for the digest of an admission that only asks for its key's receipt, and opens no permit.
// No payload is known to have it.
const AnyPayload = "rootfence: any payload of a key."
