package pgguard

import (
	"encoding/hex"
	"fmt"
)

// The statements that decide an attempt travel as one message of the simple protocol, which has no parameters.
// Their values are written in hexadecimal, which reads the same under every encoding and quoting rule of a session.

// bytesLiteral returns an SQL expression of type bytea.
func bytesLiteral(value []byte) string { return fmt.Sprintf("pg_catalog.decode('%x', 'hex')", value) }

// textLiteral returns an SQL expression of type text.
func textLiteral(value string) string {
	return "pg_catalog.convert_from(" + bytesLiteral([]byte(value)) + ", 'UTF8')"
}

// hexText reads a value that the server has written in hexadecimal. Null is empty.
type hexText string

func (h *hexText) Scan(value any) error {
	digits, _ := value.(string)
	decoded, err := hex.DecodeString(digits)
	*h = hexText(decoded)
	return err
}
