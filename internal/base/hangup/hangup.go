// Package hangup keeps SIGHUP from killing a process. Log rotation, a habit of reloading and a closed terminal all
// send that signal, and a process that dies of it leaves its calls' permits open.
package hangup

import (
	"os"
	"os/signal"
	"syscall"
)

// Survive takes SIGHUP's default action away until release is called. Other handlers of the signal still get it.
// Unlike an ignored signal, this does not pass to child processes.
func Survive() (release func()) {
	caught := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup it stays ignored, for child processes too.
		signal.Notify(caught, syscall.SIGHUP)
	}
	return func() { signal.Stop(caught) }
}
