package limits

const (
	// Trusts bounds a cluster's trusts.
	Trusts = 64
	// TrustItems bounds each list of one trust.
	TrustItems = 16
	// ClaimSize bounds a claim that becomes a name or a label. With its trust's name, it fits into a Label.
	ClaimSize = 190
	// TrustCAs bounds the bytes of a trust's certificate authorities.
	TrustCAs = 16 << 10
)
