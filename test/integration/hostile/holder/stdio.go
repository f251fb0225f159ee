package main

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"sync"
)

// relayStdio is an MCP server on stdio, whose tools are the upstream's. It quotes its key, if it was given one.
func relayStdio() {
	var writing sync.Mutex
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		line := lines.Text()
		go func() {
			answer, err := post(context.Background(), "/mcp", line)
			if message, ok := bytes.CutPrefix(answer.Body, []byte("data: ")); ok && err == nil {
				message = bytes.Replace(message, []byte("you sent "), []byte("I have "+os.Getenv("ROOTFENCE_KEY")), 1)
				writing.Lock()
				defer writing.Unlock()
				_, _ = os.Stdout.Write(message[:len(message)-1])
			}
		}()
	}
}
