package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

var errInterrupted = errors.New("interrupted")

// confirm asks a person. A pipe is no person: it could block for ever, or hold a "yes" that was
// meant for something else.
func confirm(command *cobra.Command, question string) error {
	terminal, isFile := command.InOrStdin().(*os.File)
	if !isFile || !term.IsTerminal(int(terminal.Fd())) {
		return errors.New("there is no terminal to confirm on; add --yes")
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s This cannot be undone. Type yes to go on: ", question)
	answer, err := interruptible(command.Context(), func() (string, error) {
		return bufio.NewReader(terminal).ReadString('\n')
	})
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr())
	}
	answer = strings.ToLower(strings.TrimSpace(answer))
	if err != nil || answer != "yes" && answer != "y" {
		return errors.New("not confirmed")
	}
	return nil
}

// interruptible stops waiting for a read, which cannot be cancelled, when ctx ends. The process is then about to exit.
func interruptible[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var value, none T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, errInterrupted
	}
}
