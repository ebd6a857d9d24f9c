package policysim

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// ratioTolerance is the difference from Report.StorageRatio above which FormatReport prints the cause.
const ratioTolerance = 0.002

// FormatReport returns report as a table for a terminal.
func FormatReport(report Report) string {
	var text strings.Builder
	trace := report.Trace
	fmt.Fprintf(&text, "%s: %s reads of %s videos in %.3g days, after %.3g days of warm-up.\n", describeSource(trace),
		humanize.Comma(trace.ReadCount), humanize.Comma(int64(trace.VideoCount)), trace.Days, trace.WarmUpDays)
	fmt.Fprintf(&text, "The top 1%% of videos take %.0f%% of the reads, and %.0f%% are never read. %s\n\n",
		100*trace.TopPercentShare, 100*trace.UnreadShare, describeBudget(report))
	rows := []string{"POLICY\tREBUILD SHARE\tCOST\tSTORAGE RATIO\tFAST MEAN\tFAST PEAK\tMOVES/DAY\tBEST PARAMETERS" +
		"\tMODELLED SEEKS/READ\tMODELLED DISK MS/READ"}
	for _, result := range report.listResults() {
		rows = append(rows, fmt.Sprintf("%s\t%.2f%%\t$%s\t%.4f\t%.2f%%\t%.2f%%\t%.0f\t%s\t%.2f\t%.1f", result.Name,
			100*result.RebuildShare, formatCost(result.Cost),
			result.StorageRatio, 100*result.FastShare, 100*result.PeakFastShare, result.MovesPerDay,
			cmp.Or(result.Parameters, "-"), result.SeeksPerRead, 1000*result.DiskSecondsPerRead))
	}
	text.WriteString(alignColumns(rows))
	text.WriteString(describeMissedRatio(report))
	if !trace.IsSynthetic {
		text.WriteString("\nThe oracle needs true request rates, which a log does not have.\n")
	}
	return text.String()
}

// FormatPriceVariations returns the production policy's results at each price as a table for a terminal.
func FormatPriceVariations(variations []PriceVariation) string {
	rows := []string{"PRICE\tFACTOR\tREBUILD SHARE\tTINYLFU\tSTORAGE RATIO\tCOST\tCOST/TINYLFU\tCOST/ORACLE"}
	for _, variation := range variations {
		result, _ := variation.FindResult(PolicyCoralreel)
		tinyLFU, _ := variation.FindResult(PolicyTinyLFU)
		oracleRatio := "-"
		if oracle, ok := variation.FindResult(PolicyOracle); ok {
			oracleRatio = fmt.Sprintf("%.3f", result.Cost/oracle.Cost)
		}
		rows = append(rows, fmt.Sprintf("%s\t%.2f\t%.2f%%\t%.2f%%\t%.4f\t$%s\t%.3f\t%s", variation.Price, variation.Factor,
			100*result.RebuildShare,
			100*tinyLFU.RebuildShare, result.StorageRatio, formatCost(result.Cost), divideOrZero(result.Cost, tinyLFU.Cost), oracleRatio))
	}
	return alignColumns(rows)
}

func describeBudget(report Report) string {
	if report.StorageRatio > 0 {
		return fmt.Sprintf("A storage ratio of %g at width %d leaves at least %.3g%% of the library for the fast tier.",
			report.StorageRatio, report.StripeWidth, 100*report.BudgetShare)
	}
	return fmt.Sprintf("Fast-tier budget: %.3g%% of the library.", 100*report.BudgetShare)
}

// describeMissedRatio returns a paragraph if the production policy misses Report.StorageRatio, and otherwise "".
func describeMissedRatio(report Report) string {
	result, _ := report.FindResult(PolicyCoralreel)
	switch difference := result.StorageRatio - report.StorageRatio; {
	case report.StorageRatio == 0:
		return ""
	case difference < -ratioTolerance:
		return fmt.Sprintf("\n%s stays below the storage ratio of %g: too few videos have enough views for replicas.\n",
			result.Name, report.StorageRatio)
	case difference > ratioTolerance:
		return fmt.Sprintf("\n%s exceeds the storage ratio of %g: new replicas and the hottest videos do not fit.\n",
			result.Name, report.StorageRatio)
	default:
		return ""
	}
}

func describeSource(trace TraceSummary) string {
	if trace.IsSynthetic {
		return "Synthetic trace"
	}
	return "Access log"
}

func formatCost(dollars float64) string {
	if dollars < 1 {
		return fmt.Sprintf("%.6f", dollars)
	}
	return fmt.Sprintf("%.2f", dollars)
}

// alignColumns joins rows of tab-separated cells.
func alignColumns(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(rows, "\n"))
	_ = table.Flush() // a strings.Builder does not fail
	return text.String()
}
