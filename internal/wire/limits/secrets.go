package limits

// AccessTokens is how many valid OAuth tokens a service may have. Each is searched for in every answer.
const AccessTokens = 512

// UpstreamSecrets is how many other secrets a service may use, until its owner ends the former ones.
const UpstreamSecrets = 128

// AccessTokenSize is how many bytes an OAuth token may have.
const AccessTokenSize = 16 << 10
