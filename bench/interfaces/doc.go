// Package interfaces times each way into a cluster of real processes, small and large:
//
//	go test -run '^$' -bench . ./bench/interfaces
//
// The script through-an-edge also times the clients in other languages, the MCP gateway and the HTTP proxy.
package interfaces
