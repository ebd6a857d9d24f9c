package policysim

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// FormatReport returns report as a table for a terminal.
func FormatReport(report Report) string {
	var text strings.Builder
	trace := report.Trace
	fmt.Fprintf(&text, "%s: %s reads of %s videos in %.3g days, after %.3g days of warm-up.\n", describeSource(trace),
		humanize.Comma(trace.ReadCount), humanize.Comma(int64(trace.VideoCount)), trace.Days, trace.WarmUpDays)
	fmt.Fprintf(&text, "The top 1%% of videos take %.0f%% of the reads, and %.0f%% are never read. Fast-tier budget: %.3g%% of the library.\n\n",
		100*trace.TopPercentShare, 100*trace.UnreadShare, 100*report.BudgetShare)
	rows := []string{"POLICY\tREBUILD SHARE\tCOST\tSTORAGE RATIO\tFAST MEAN\tFAST PEAK\tMOVES/DAY\tBEST PARAMETERS"}
	for _, result := range report.listResults() {
		rows = append(rows, fmt.Sprintf("%s\t%.2f%%\t$%s\t%.4f\t%.2f%%\t%.2f%%\t%.0f\t%s", result.Name, 100*result.RebuildShare,
			formatCost(result.Cost),
			result.StorageRatio, 100*result.FastShare, 100*result.PeakFastShare, result.MovesPerDay, result.Parameters))
	}
	text.WriteString(alignColumns(rows))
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
