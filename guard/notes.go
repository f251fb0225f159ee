package guard

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// A note is the operation of an attempt that was given up before it began. So it takes one entry, opens no permit,
// and is in no certificate. What does not fit goes into another note, which is named by its content.
// An operation reaches the archive, so a note must have nothing of a payload or an answer. It can point to a Remark.

const (
	noteHolder = "note"
	// notePart leaves room for the name of the rest.
	notePart = limits.Operation - 2*sha256.Size - 1
	// maxNoteTexts bounds a name's texts, since each is looked up in turn.
	maxNoteTexts = 16
)

func noteName(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func noteKey(name string) string { return "note-" + noteName(name) }

// Note adds a short text to those that the token's carrier has under a name, durably once it returns nil.
// Nothing is kept for a carrier that has ended, or for a name that has 16 texts.
func (g *Guard) Note(ctx context.Context, token, name, text string) error {
	for n := range maxNoteTexts {
		if kept, err := g.note(ctx, token, fmt.Sprint(n, " ", name), url.QueryEscape(text)); kept || err != nil {
			return err
		}
	}
	return nil
}

// note reports false if the name has another text.
func (g *Guard) note(ctx context.Context, token, name, text string) (kept bool, _ error) {
	next := ""
	if len(text) > notePart {
		next = noteName(text[notePart:])
		if _, err := g.note(ctx, token, next, text[notePart:]); err != nil {
			return false, err
		}
		text = text[:notePart]
	}
	text += ":" + next
	answer, err := g.sink.Admit(ctx, &apiv1.AdmitRequest{
		Token: token, Key: noteKey(name), Holder: noteHolder, GiveUp: true,
		PayloadDigest: make([]byte, sha256.Size), Operation: text,
	})
	switch {
	case reason.Of(err) == reason.Revoked:
		return true, nil
	case err != nil:
		return false, failed(reason.Unavailable, "the sink did not confirm a note", err)
	}
	return answer.GetReceipt().GetOperation() == text, nil
}

// Noted returns the texts that the effect's carrier has under the name. The effect only gives a token and a call.
func (g *Guard) Noted(ctx context.Context, effect Effect, name string) (texts []string, _ error) {
	for n := range maxNoteTexts {
		text, err := g.readNote(ctx, effect, fmt.Sprint(n, " ", name))
		if text == "" {
			return texts, err
		}
		texts = append(texts, text)
	}
	return texts, nil
}

// NoteRemark notes where an attempt's Remark is. The sink must have confirmed that the attempt is not processed.
func (g *Guard) NoteRemark(ctx context.Context, token, name string, attempt Attempt) error {
	// A guard that was paused writes late, so the text begins with the attempt's number, in a form that sorts.
	number := attempt.ID[strings.LastIndexByte(attempt.ID, '-')+1:]
	return g.Note(ctx, token, name, fmt.Sprintf("%020s %s", number, attempt.permit))
}

// Remarks returns those of the attempts that are noted under the name, the latest first.
// Each is empty if its root has left for the archive.
func (g *Guard) Remarks(ctx context.Context, effect Effect, name string) (remarks []string, _ error) {
	notes, err := g.Noted(ctx, effect, name)
	if err != nil {
		return nil, err
	}
	slices.Sort(notes)
	for _, note := range slices.Backward(notes) {
		_, permit, _ := strings.Cut(note, " ")
		// Only a repeat of its settlement finds an attempt's row once the key has another. It changes nothing.
		settled, err := g.sink.Settle(ctx, g.settlement(permit, ident.NotProcessed, Result{}))
		if transient(err) {
			return nil, failed(reason.Unavailable, "the sink did not say how an earlier attempt ended", err)
		}
		remarks = append(remarks, string(settled.GetReceipt().GetResult()))
	}
	return remarks, nil
}

func (g *Guard) readNote(ctx context.Context, effect Effect, name string) (string, error) {
	const maxParts = 64
	escaped := ""
	for range maxParts {
		effect.Key = noteKey(name)
		receipt, err := g.lookUp(ctx, effect, noteHolder)
		part, next, found := strings.Cut(receipt.GetOperation(), ":")
		if !found {
			return "", err
		}
		if escaped, name = escaped+part, next; next == "" {
			text, _ := url.QueryUnescape(escaped) // Only Note has written it.
			return text, nil
		}
	}
	return "", nil
}
