package main

import (
	"bytes"
	"fmt"
	"io"
	"math"

	"github.com/rootfence/rootfence/internal/dev/drill/measure"
)

// The picture's size and the edges of its plotting area, in pixels.
const (
	width, height            = 860, 360
	left, right, top, bottom = 70, 840, 44, 310
	// slowestMs keeps a request that never finished on the page.
	slowestMs = 100_000
)

// curves are drawn only for the seconds in which their figure is positive.
var curves = []struct {
	name, colour string
	of           func(measure.Point) measure.Value
}{
	{"live p50", "#56b4e9", func(p measure.Point) measure.Value { return p.LiveP50 }},
	{"live p99", "#0072b2", func(p measure.Point) measure.Value { return p.LiveP99 }},
	{"acknowledgement p99", "#e69f00", func(p measure.Point) measure.Value { return p.AckP99 }},
	{"certificate p99", "#d55e00", func(p measure.Point) measure.Value { return p.CertificateP99 }},
}

func plotReport(w io.Writer, path string) error {
	r, err := readResult(path)
	if err != nil {
		return err
	}
	if len(r.Series) == 0 {
		return fmt.Errorf("%s has no series; name a report that rootfence drill wrote", path)
	}
	_, err = w.Write(plot(r.Series))
	return err
}

// plot draws each second's percentiles on a logarithmic scale, from 1 ms to the next power of ten.
func plot(series []measure.Point) []byte {
	logOf := func(ms measure.Value) float64 { return math.Log10(float64(min(max(ms, 1), slowestMs))) }
	decades := 1.0
	for _, point := range series {
		for _, curve := range curves {
			if ms := curve.of(point); ms > 0 {
				decades = max(decades, math.Ceil(logOf(ms)))
			}
		}
	}
	x := func(second float64) float64 { return left + (right-left)*second/float64(max(len(series), 1)) }
	y := func(ms measure.Value) float64 { return bottom - (bottom-top)*logOf(ms)/decades }

	var svg bytes.Buffer
	add := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`,
		width, height)
	add(`<title>Latency over time</title><rect width="100%%" height="100%%" fill="white"/>`)
	for decade := range int(decades) + 1 {
		for _, step := range []float64{1, 2, 5} {
			if ms := measure.Value(step * math.Pow10(decade)); step == 1 || decade < int(decades) {
				add(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.0f ms</text>`,
					left, y(ms), right, left-6, y(ms)+4, float64(ms))
			}
		}
	}
	for second := 0; second <= len(series); second += 10 * (1 + len(series)/200) {
		add(`<text x="%.1f" y="%d" text-anchor="middle">%d</text>`, x(float64(second)), bottom+18, second)
	}
	add(`<text x="%d" y="%d" text-anchor="middle">second in which the request was due</text>`,
		(left+right)/2, bottom+40)
	for i, curve := range curves {
		legend := left + i*(right-left)/len(curves)
		path, pen := fmt.Appendf(nil, "M%d 20h20", legend), "M"
		for second, point := range series {
			if ms := curve.of(point); ms > 0 {
				// The empty stroke shows a point that has no neighbours as a dot.
				path, pen = fmt.Appendf(path, "%s%.1f %.1fh0", pen, x(float64(second)+0.5), y(ms)), "L"
			} else {
				pen = "M"
			}
		}
		add(`<path d="%s" fill="none" stroke="%s" stroke-width="2" stroke-linecap="round"/><text x="%d" `+
			`y="24">%s</text>`, path, curve.colour, legend+26, curve.name)
	}
	add(`</svg>`)
	return svg.Bytes()
}
