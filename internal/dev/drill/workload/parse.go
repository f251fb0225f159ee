package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/base/textfile"
)

const maxFileBytes = 1 << 20

// Pair is [min, max] or [median, p99].
type Pair[T ~int | ~float64] struct{ Low, High T }

// MarshalJSON writes a list of two numbers.
func (p Pair[T]) MarshalJSON() ([]byte, error) { return json.Marshal([]T{p.Low, p.High}) }

// UnmarshalJSON reads a list of two numbers.
func (p *Pair[T]) UnmarshalJSON(data []byte) error {
	var list []T
	if err := json.Unmarshal(data, &list); err != nil {
		return err
	}
	if len(list) != 2 {
		return &json.UnmarshalTypeError{Value: fmt.Sprintf("a list of %d", len(list)), Type: reflect.TypeFor[Pair[T]]()}
	}
	p.Low, p.High = list[0], list[1]
	return nil
}

// Read reads and checks a workload file.
func Read(path string) (*Workload, error) {
	data, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Parse reads and checks a workload.
func Parse(data []byte) (*Workload, error) {
	w := new(Workload)
	if err := json.Unmarshal(data, w); err != nil {
		return nil, explain(data, err)
	}
	if err := checkKeys(json.NewDecoder(bytes.NewReader(data)), reflect.TypeFor[Workload](), ""); err != nil {
		return nil, err
	}
	w.fillDefaults()
	return w, w.Validate()
}

func (w *Workload) fillDefaults() {
	orOne := func(n *int) {
		if *n == 0 {
			*n = 1
		}
	}
	orOne(&w.Machines)
	orOne(&w.Clients)
	orOne(&w.DelegationDepth)
	for i := range w.Faults {
		orOne(&w.Faults[i].Count)
	}
	if w.SinksPerService >= 0 {
		w.SinksPerService = max(w.SinksPerService, 3)
	}
}

func explain(data []byte, err error) error {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(data[:syntax.Offset], []byte("\n"))
		return fmt.Errorf("line %d is not valid JSON: %w", line, err)
	}
	wrong, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return err
	}
	if wrong.Field == "" {
		return errors.New("the file must hold one JSON object")
	}
	want := map[reflect.Kind]string{
		reflect.Int: "a whole number", reflect.Int64: "a whole number", reflect.Float64: "a number",
		reflect.String: "a string", reflect.Slice: "a list", reflect.Map: "an object", reflect.Struct: "an object",
	}[wrong.Type.Kind()]
	if strings.HasPrefix(wrong.Type.Name(), "Pair") {
		want = "a list of two numbers"
	}
	return fmt.Errorf("%s: found %s; write %s", wrong.Field, wrong.Value, want)
}

// checkKeys walks one value of type t, and refuses what encoding/json lets pass:
// keys that are unknown, repeated or in another case, and nulls.
func checkKeys(d *json.Decoder, t reflect.Type, path string) error {
	token, err := d.Token()
	if err != nil {
		return err
	}
	if token == nil {
		return fmt.Errorf("%s is null; give a value or leave the key out", describe(path))
	}
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	opening, nested := token.(json.Delim)
	if !nested {
		return nil
	}
	var seen []string
	for i := 0; d.More(); i++ {
		inner, name := t, fmt.Sprintf("%s[%d]", path, i)
		if opening == '{' {
			token, _ := d.Token() // The text has been parsed once already.
			key := token.(string)
			if slices.Contains(seen, key) {
				return fmt.Errorf("%s has the key %q twice; keep one", describe(path), key)
			}
			seen, name = append(seen, key), strings.TrimPrefix(path+"."+key, ".")
			if inner, err = typeOfKey(t, key, path); err != nil {
				return err
			}
		} else if t.Kind() == reflect.Slice {
			inner = t.Elem()
		}
		if err := checkKeys(d, inner, name); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

func typeOfKey(t reflect.Type, key, path string) (reflect.Type, error) {
	known := LimitNames
	if t.Kind() == reflect.Map {
		if slices.Contains(known, key) {
			return t.Elem(), nil
		}
	} else {
		known = nil
		for field := range t.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if name == key {
				return field.Type, nil
			}
			known = append(known, name)
		}
	}
	return nil, fmt.Errorf("%s has the key %.60q, which the drill does not implement; use one of %s",
		describe(path), key, strings.Join(known, ", "))
}

func describe(path string) string {
	if path == "" {
		return "the file"
	}
	return path
}
