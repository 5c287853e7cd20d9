package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"

	"github.com/dustin/go-humanize"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotHeight = 900, 560
	panelLeft, panelWidth = 80, 790
	panelHeight           = 190
	tickCount             = 5
)

type series struct {
	name, color string
	getValue    func(Second) float64
}

// PlotSVG draws throughput and latency by second, with splits shaded and faults marked.
func (r *Result) PlotSVG() []byte {
	svg := &bytes.Buffer{}
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n",
		plotWidth, plotHeight)
	fmt.Fprintln(svg, `<rect width="100%" height="100%" fill="white"/>`)
	title := fmt.Sprintf("%s mix, %s writes/s offered, %d connections, %s shard",
		r.Mix, humanize.Commaf(r.OfferedPerSecond), r.ConnectionCount, humanize.IBytes(uint64(r.ShardBytes)))
	drawText(svg, panelLeft, 24, `font-size="16"`, title)
	r.drawPanel(svg, 60, "requests/s", []series{
		{"applied", "#1f6fb2", func(s Second) float64 { return float64(s.AppliedCount) }},
		{"conflicts", "#d98c00", func(s Second) float64 { return float64(s.ConflictCount) }},
		{"reads", "#3b8f4c", func(s Second) float64 { return float64(s.ReadCount) }},
		{"failed", "#c2352b", func(s Second) float64 { return float64(s.FailedCount + s.UnknownCount) }},
	})
	r.drawPanel(svg, 320, "latency, ms", []series{
		{"p99", "#1f6fb2", func(s Second) float64 { return s.P99Ms }},
		{"p50", "#3b8f4c", func(s Second) float64 { return s.P50Ms }},
	})
	drawText(svg, panelLeft+panelWidth/2, plotHeight-8, `text-anchor="middle"`, "seconds")
	fmt.Fprintln(svg, "</svg>")
	return svg.Bytes()
}

func (r *Result) drawPanel(svg *bytes.Buffer, top float64, unit string, lines []series) {
	highest := 1.0
	for _, line := range lines {
		for _, second := range r.Timeline {
			highest = max(highest, line.getValue(second))
		}
	}
	step := chooseTickStep(highest)
	highest = math.Ceil(highest/step) * step
	getX := func(seconds float64) float64 { return panelLeft + panelWidth*seconds/r.DurationSeconds }
	getY := func(value float64) float64 { return top + panelHeight*(1-value/highest) }

	for _, split := range r.Splits {
		left := getX(split.AtSeconds)
		fmt.Fprintf(svg, `<rect x="%.1f" y="%.1f" width="%.1f" height="%d" fill="#e4dcf2"/>`+"\n",
			left, top, max(getX(split.AtSeconds+split.Seconds)-left, 2), panelHeight)
		drawText(svg, left+3, top+14, `fill="#5b4590"`, "split")
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(svg, `<path d="M%.1f %.1fv%d" stroke="#c2352b" stroke-dasharray="4"/>`+"\n",
			getX(fault.AtSeconds), top, panelHeight)
		drawText(svg, getX(fault.AtSeconds)+3, top+30, `fill="#c2352b"`, fault.Name)
	}
	for tick := 0.0; tick*step < highest+step/2; tick++ {
		fmt.Fprintf(svg, `<path d="M%d %.1fh%d" stroke="#ddd"/>`+"\n", panelLeft, getY(tick*step), panelWidth)
		drawText(svg, panelLeft-6, getY(tick*step)+4, `text-anchor="end"`, humanize.Commaf(math.Round(tick*step*10)/10))
	}
	for seconds := 0.0; seconds <= r.DurationSeconds; seconds += max(1, chooseTickStep(r.DurationSeconds/2)) {
		drawText(svg, getX(seconds), top+panelHeight+18, `text-anchor="middle"`, fmt.Sprint(seconds))
	}
	drawText(svg, panelLeft, top-10, `font-weight="bold"`, unit)
	for index, line := range lines {
		drawText(svg, float64(panelLeft+120+90*index), top-10, `fill="`+line.color+`"`, line.name)
		fmt.Fprintf(svg, `<polyline fill="none" stroke="%s" stroke-width="2" points="`, line.color)
		for _, second := range r.Timeline {
			fmt.Fprintf(svg, "%.1f,%.1f ", getX(float64(second.Second)+0.5), getY(line.getValue(second)))
		}
		fmt.Fprintln(svg, `"/>`)
	}
}

func drawText(svg *bytes.Buffer, x, y float64, attributes, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

// chooseTickStep returns 1, 2 or 5 times a power of ten that gives at most tickCount steps.
func chooseTickStep(highest float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(highest/tickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if magnitude*factor*tickCount >= highest {
			return magnitude * factor
		}
	}
	return magnitude * 10
}
