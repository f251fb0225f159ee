package archive

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

// AnswerKeyBytes is the size of a root's key: one half is for AES-256-GCM, and the other makes the nonces.
const AnswerKeyBytes = 64

// Answers encrypts the upstreams' answers in the moved rows of one root. The key is random, and is only in the
// partition's state, so no rotation touches it, and it goes when the root leaves. It is for one goroutine at a time.
type Answers struct {
	aead   cipher.AEAD
	nonces hash.Hash
}

// NewAnswers takes a key of AnswerKeyBytes.
func NewAnswers(key []byte) *Answers {
	block, err := aes.NewCipher(key[:AnswerKeyBytes/2])
	if err != nil {
		panic(err) // The size is right.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // GCM takes AES.
	}
	return &Answers{aead, hmac.New(sha256.New, key[AnswerKeyBytes/2:])}
}

// Encrypt derives the nonce from the answer too, since rolled-back disks can give one sequence a second answer.
func (a *Answers) Encrypt(sequence uint64, answer []byte) []byte {
	row := binary.BigEndian.AppendUint64(nil, sequence)
	a.nonces.Reset()
	a.nonces.Write(row)
	a.nonces.Write(answer)
	nonce := a.nonces.Sum(nil)[:a.aead.NonceSize()]
	return append(nonce, a.aead.Seal(nil, nonce, answer, row)...)
}

// Decrypt reverses Encrypt.
func (a *Answers) Decrypt(sequence uint64, encrypted []byte) ([]byte, error) {
	if size := a.aead.NonceSize(); len(encrypted) >= size {
		row := binary.BigEndian.AppendUint64(nil, sequence)
		if answer, err := a.aead.Open(nil, encrypted[:size], encrypted[size:], row); err == nil {
			return answer, nil
		}
	}
	return nil, ErrDamaged
}
