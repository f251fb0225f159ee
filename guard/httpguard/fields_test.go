package httpguard

import (
	"maps"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFieldsAreFoundMissingOrUnknown(t *testing.T) {
	long := strings.Repeat("x", 2*maxField)
	for _, c := range []struct {
		body      string
		want      fields
		isUnknown bool
	}{
		{body: `{"id": 7, "job": {"state": "queued"}}`, want: fields{"id": "7", "job.state": "queued"}},
		{body: "\ufeff {\"\\u0069d\":\"a\\\"b\"}", want: fields{"id": `a"b`}},
		{body: `{"a": [{"id": 1}, "]\\"], "b": NaN, "c": "` + long + `", "id": true}`, want: fields{"id": "true"}},
		{body: `{"job": {"state": null}, "id": {}}`, want: fields{"id": "", "job.state": ""}},
		{body: `{"id": "` + long + `"}`, want: fields{"id": ""}},
		{body: `{"other": {"id": 7}, "job": 1}`},
		{body: `[{"id": 7}]`, isUnknown: true},
		{body: `<task><id>7</id></task>`, isUnknown: true},
		{body: `made`, isUnknown: true},
		{body: " \n"},
		{body: ""},
		{body: `{"items": [1, 2`, isUnknown: true},
		{body: `{id: 7}`, isUnknown: true},
		{body: "{\x00\"\x00", isUnknown: true},
		{body: "\xff\xfe{\x00", isUnknown: true},
	} {
		got, err := readFields(iotest.OneByteReader(strings.NewReader(c.body)), "", []string{"id", "job.state"})
		if !maps.Equal(got, c.want) || (err != nil) != c.isUnknown {
			t.Errorf("%.80q has %v, %v", c.body, got, err)
		}
	}
}
