package main

import (
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain ID|URL",
		Short: "Show where a video is stored, and why it is in its tier",
		Long: `Show a video's tier, the nodes that hold its replicas and fragments, and each
region's heat with the policy's decision. It needs the admin token, and does not
count as a read. It says if the video is blocked, or deleted and restorable.
For a permanently deleted one, show the nodes that still have its bytes in a file,
those that could not tell, and the disks that need wiping.`,
		Example: `  coralreel explain "$ID"
  coralreel explain "$ID" --json | jq -r .tier`,
		Args: cobra.ExactArgs(1),
	}
	flags := addReportFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ids, err := parseVideoIDs(arguments)
		if err != nil {
			return err
		}
		cluster, err := flags.connectAdmin(command)
		if err != nil {
			return err
		}
		explanation, err := cluster.Explain(command.Context(), ids[0])
		if errors.Is(err, client.ErrDeleted) {
			deletion := deletionReport{IsDeleted: true}
			if deletion.Erasure, err = cluster.GetErasure(command.Context(), ids[0]); err != nil {
				return fmt.Errorf("video %s is deleted; check its erasure: %w", ids[0].GetLabel(), err)
			}
			return flags.printLine(command.OutOrStdout(), deletion, formatErasure(deletion.Erasure))
		}
		if err != nil {
			return fmt.Errorf("explain video %s: %w", ids[0].GetLabel(), err)
		}
		return flags.printLine(command.OutOrStdout(), explanation, formatExplanation(ids[0], explanation))
	}
	return command
}

// deletionReport is the explanation of a deleted video.
type deletionReport struct {
	IsDeleted bool `json:"deleted"`
	status.Erasure
}

func formatErasure(erasure status.Erasure) string {
	lines := []string{"The video is deleted, but its erasure is not confirmed."}
	if erasure.IsErased {
		lines[0] = "The video is deleted and erased: no file of a member node has its bytes."
	}
	addLine := func(count int, label, names string) {
		if count > 0 {
			lines = append(lines, label+": "+names)
		}
	}
	var diskNames []string
	for _, disk := range erasure.FailedDisks {
		diskNames = append(diskNames, disk.Node+":"+disk.Directory)
	}
	addLine(len(erasure.NodesWithBytes), "Nodes with bytes", formatLocations(erasure.NodesWithBytes))
	addLine(len(erasure.UnknownNodes), "Nodes that did not answer or cannot tell", formatLocations(erasure.UnknownNodes))
	addLine(len(diskNames), "Failed disks, which you must wipe", formatList(diskNames))
	addLine(len(erasure.RemovedNodes), "Removed nodes, whose disks you must wipe", formatLocations(erasure.RemovedNodes))
	return strings.Join(append(lines, "Freed blocks are not overwritten, and a disk that was replaced keeps its content."), "\n")
}

func formatExplanation(id videoid.ID, explanation admin.Explanation) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Video\t%s, %s, uploaded %s\n", formatSize(id.GetSizeBytes()), id.GetMediaType(),
		id.GetCreatedAt().UTC().Format(time.RFC3339))
	fmt.Fprintf(table, "Group\t%d\n", id.GetGroup())
	if state := explanation.State; state != nil && state.IsBlocked {
		fmt.Fprintln(table, "BLOCKED\tuntil 'coralreel unblock'")
	}
	if state := explanation.State; state != nil && !state.DeletedAt.IsZero() {
		fmt.Fprintf(table, "DELETED\tat %s; 'coralreel restore' undoes that until %s\n",
			state.DeletedAt.Format(time.RFC3339), state.RetainedUntil.Format(time.RFC3339))
	}
	if explanation.UnreadableReason != "" && explanation.IsIsolated {
		fmt.Fprintln(table, "UNKNOWN\tthe answering node reaches no other region and cannot read the video; ask a node of another region")
	} else if explanation.UnreadableReason != "" {
		fmt.Fprintf(table, "UNREADABLE\t%s\n", explanation.UnreadableReason)
	}
	if explanation.Tier == status.TierHot && len(explanation.Replicas) == 0 {
		fmt.Fprintln(table, "Tier\tunknown: no reachable node holds the video's replica or commit marker")
	} else {
		fmt.Fprintf(table, "Tier\t%s\n", explanation.Tier)
	}
	if explanation.IsDemotionPaused {
		fmt.Fprintln(table, "Demotion\tpaused for the whole cluster")
	}
	fmt.Fprintf(table, "Replicas\t%s\n", formatLocations(explanation.Replicas))
	printFragments(table, explanation)
	printAbsentFragments(table, "unreachable", explanation.UnreachableFragments)
	printAbsentFragments(table, "missing", explanation.MissingFragments)
	table.Flush()

	fmt.Fprintln(table, "\nREGION\tOWNER\tVIEWS PER HALF-LIFE\tPROMOTE AT\tRELEASE BELOW\tACTION\tREASON")
	for _, region := range explanation.Regions {
		policy := region.Policy
		fmt.Fprintf(table, "%s\t%s\t%.2f\t%.2f\t%.2f\t%s\t%s\n", region.Region, region.Node,
			policy.ViewRate, policy.PromotionThreshold, policy.ReleaseThreshold, policy.Action, policy.Reason)
	}
	table.Flush()
	if silentCount := clustermap.RegionCount - len(explanation.Regions); silentCount > 0 {
		fmt.Fprintf(&text, "%s did not answer.\n", formatQuantity(silentCount, "region"))
	}
	return strings.TrimSuffix(text.String(), "\n")
}

func printFragments(table *tabwriter.Writer, explanation admin.Explanation) {
	if len(explanation.Fragments) == 0 {
		fmt.Fprintln(table, "Fragments\tnone")
		return
	}
	var regions []string
	holders, indexes := map[string][]string{}, map[int]bool{}
	for _, fragment := range explanation.Fragments {
		if holders[fragment.Region] == nil {
			regions = append(regions, fragment.Region)
		}
		holders[fragment.Region] = append(holders[fragment.Region], fmt.Sprintf("%d:%s", fragment.Index, fragment.Node))
		indexes[fragment.Index] = true
	}
	fmt.Fprintf(table, "Fragments\t%d of %d; any %d rebuild the video\n", len(indexes), explanation.TotalFragments, explanation.DataFragments)
	for _, region := range regions {
		fmt.Fprintf(table, "  %s\t%s\n", region, strings.Join(holders[region], " "))
	}
}

func printAbsentFragments(table *tabwriter.Writer, label string, fragments []status.FragmentLocation) {
	var holders []string
	for _, fragment := range fragments {
		holders = append(holders, fmt.Sprintf("%d:%s", fragment.Index, fragment.Node))
	}
	if len(holders) > 0 {
		fmt.Fprintf(table, "  %s\t%s\n", label, strings.Join(holders, " "))
	}
}

func formatLocations(locations []status.Location) string {
	var names []string
	for _, location := range locations {
		names = append(names, location.Node)
	}
	return formatList(names)
}

func formatList(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, ", ")
}
