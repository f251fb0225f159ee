package outbound

import (
	"bytes"
	"cmp"
	"io"
)

// Mask overwrites each literal copy of a value that is not public with asterisks, for an upstream
// that quotes its requests. It returns text.
func (c *Credential) Mask(text []byte) []byte {
	// Text is masked with an error too.
	_ = c.MaskSecrets(text)
	return text
}

// MaskSecrets is Mask for a caller that can refuse to pass the text on. An error says that the text
// held a value that may be a secret or may be data, so that neither form of it is right to pass.
func (c *Credential) MaskSecrets(text []byte) (err error) {
	for _, hidden := range c.hidden {
		for rest := text; ; {
			at := bytes.Index(rest, hidden.text)
			if at < 0 {
				break
			}
			copy(rest[at:], bytes.Repeat([]byte("*"), len(hidden.text)))
			rest = rest[at+len(hidden.text):]
			err = cmp.Or(err, hidden.doubt)
		}
	}
	return err
}

// LongestSecret returns the length of the longest text that Mask looks for, or 0.
func (c *Credential) LongestSecret() (longest int) {
	for _, hidden := range c.hidden {
		longest = max(longest, len(hidden.text))
	}
	return longest
}

// unfinishedSecret returns the length of the longest end of text that a secret begins with.
func (c *Credential) unfinishedSecret(text []byte) (longest int) {
	for _, hidden := range c.hidden {
		for n := min(len(text), len(hidden.text)-1); n > longest; n-- {
			if text[len(text)-n] == hidden.text[0] && bytes.HasSuffix(text, hidden.text[:n]) {
				longest = n
			}
		}
	}
	return longest
}

// CopyMasked copies src to its end through MaskSecrets, however its reads divide a secret. It delays only bytes that
// may begin a secret, and drops them if src fails. buffer must be longer than LongestSecret.
func (c *Credential) CopyMasked(dst io.Writer, src io.Reader, buffer []byte) error {
	for held := 0; ; {
		n, readErr := src.Read(buffer[held:])
		text := buffer[:held+n]
		if err := c.MaskSecrets(text); err != nil {
			return err
		}
		held = 0
		if readErr != io.EOF {
			held = c.unfinishedSecret(text)
		}
		if _, err := dst.Write(text[:len(text)-held]); err != nil {
			return err
		}
		if readErr == io.EOF {
			return nil
		} else if readErr != nil {
			return readErr
		}
		copy(buffer, text[len(text)-held:])
	}
}
