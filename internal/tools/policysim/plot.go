package policysim

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// The plot's layout, in pixels.
const (
	plotWidth, plotHeight = 760, 480
	plotLeft, plotRight   = 70, 600
	plotTop, plotBottom   = 50, 420
	// minPlottedShare stands in for zero on the logarithmic axes.
	minPlottedShare = 1e-4
)

// logAxis maps shares to pixels.
type logAxis struct {
	minShare, maxShare   float64
	startPixel, endPixel float64
}

func (a *logAxis) includeShare(share float64) {
	const margin = 1.15
	share = max(share, minPlottedShare)
	a.minShare, a.maxShare = min(a.minShare, share/margin), max(a.maxShare, share*margin)
}

func (a *logAxis) convertShare(share float64) float64 {
	position := math.Log(max(share, minPlottedShare)/a.minShare) / math.Log(a.maxShare/a.minShare)
	return a.startPixel + position*(a.endPixel-a.startPixel)
}

// listTicks returns the shares of the form 1, 2 or 5 times a power of ten that lie on the axis.
func (a *logAxis) listTicks() []float64 {
	var ticks []float64
	for decade := minPlottedShare; decade <= a.maxShare; decade *= 10 {
		for _, tick := range []float64{decade, 2 * decade, 5 * decade} {
			if tick >= a.minShare && tick <= a.maxShare {
				ticks = append(ticks, tick)
			}
		}
	}
	return ticks
}

// RenderPlot returns an SVG image of each policy's rebuild share against its
// mean fast-tier bytes, from the result of SimulateBudgets.
func RenderPlot(reports []Report) string {
	xAxis := logAxis{minShare: math.Inf(1), startPixel: plotLeft, endPixel: plotRight}
	yAxis := logAxis{minShare: math.Inf(1), startPixel: plotBottom, endPixel: plotTop}
	for _, report := range reports {
		for _, result := range report.listResults() {
			xAxis.includeShare(result.FastShare)
			yAxis.includeShare(result.RebuildShare)
		}
	}
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n",
		plotWidth, plotHeight)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	trace := reports[0].Trace
	fmt.Fprintf(&svg, `<text x="%d" y="28" font-size="15">%s: %s reads in %.3g days (simulated)</text>`+"\n",
		plotLeft, describeSource(trace), humanize.Comma(trace.ReadCount), trace.Days)
	writeAxes(&svg, xAxis, yAxis)
	// The first policy is drawn last, on top of the others.
	for index := len(reports[0].listResults()) - 1; index >= 0; index-- {
		writeSeries(&svg, reports, index, xAxis, yAxis)
	}
	svg.WriteString("</svg>\n")
	return svg.String()
}

func writeAxes(svg *strings.Builder, xAxis, yAxis logAxis) {
	for _, tick := range xAxis.listTicks() {
		fmt.Fprintf(svg, `<path d="M%.1[1]f %[2]dV%[3]d" stroke="#ddd"/><text x="%.1[1]f" y="%[4]d" text-anchor="middle">%.4[5]g%%</text>`+"\n",
			xAxis.convertShare(tick), plotTop, plotBottom, plotBottom+18, 100*tick)
	}
	for _, tick := range yAxis.listTicks() {
		fmt.Fprintf(svg, `<path d="M%[2]d %.1[1]fH%[3]d" stroke="#ddd"/><text x="%[4]d" y="%.1[1]f" dy="4" text-anchor="end">%.4[5]g%%</text>`+"\n",
			yAxis.convertShare(tick), plotLeft, plotRight, plotLeft-6, 100*tick)
	}
	fmt.Fprintf(svg, `<path d="M%d %dV%dH%d" fill="none" stroke="black"/>`+"\n", plotLeft, plotTop, plotBottom, plotRight)
	fmt.Fprintf(svg, `<text x="%d" y="%d" text-anchor="middle">Mean fast-tier bytes, all copies, as a share of the library</text>`+"\n",
		(plotLeft+plotRight)/2, plotBottom+44)
	fmt.Fprintf(svg, `<text transform="translate(18 %d) rotate(-90)" text-anchor="middle">Reads that need a rebuild</text>`+"\n",
		(plotTop+plotBottom)/2)
}

func writeSeries(svg *strings.Builder, reports []Report, index int, xAxis, yAxis logAxis) {
	// The Okabe-Ito palette, which is distinct under colour blindness.
	colors := [...]string{"#d55e00", "#999999", "#cc79a7", "#e69f00", "#0072b2", "#000000", "#56b4e9"}
	fmt.Fprintf(svg, `<g fill="%[1]s" stroke="%[1]s" stroke-width="1.5">`, colors[index%len(colors)])
	var points []string
	for _, report := range reports {
		result := report.listResults()[index]
		x, y := xAxis.convertShare(result.FastShare), yAxis.convertShare(result.RebuildShare)
		points = append(points, fmt.Sprintf("%.1f,%.1f", x, y))
		fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="2"/>`, x, y)
	}
	fmt.Fprintf(svg, `<polyline points="%s" fill="none"/>`, strings.Join(points, " "))
	legendY := plotTop + 10 + 22*index
	fmt.Fprintf(svg, `<path d="M%d %dh22" stroke-width="3"/><text x="%d" y="%d" fill="black" stroke="none">%s</text></g>`+"\n",
		plotRight+16, legendY, plotRight+44, legendY+4, reports[0].listResults()[index].Name)
}
