// Package ports shows, on real processes at small limits, that no caller can keep out operators or other agents.
package ports
