package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxReplanCount bounds the plans of one --yes while the controllers keep changing the map.
const maxReplanCount = 10

// stagedPlan is the plan of a change or of a recovery.
type stagedPlan struct {
	value            any // printed by --json
	epoch, nextEpoch clustermap.Epoch
	isEmpty          bool
	description      string
}

// submitPlan only plans if epoch is nil. Otherwise it applies the plan that is based on epoch.
type submitPlan func(ctx context.Context, client *membership.Client, epoch *clustermap.Epoch) (stagedPlan, error)

// applyFlags select between printing a plan and applying it.
type applyFlags struct {
	*clusterFlags
	command                  *cobra.Command
	shouldApply, isConfirmed bool
	epoch                    uint64
	// skipsPlanRequest makes --yes send one request, and print the plan that it has applied.
	skipsPlanRequest bool
}

func (flags *clusterFlags) addApplyFlags(command *cobra.Command) *applyFlags {
	apply := &applyFlags{clusterFlags: flags, command: command}
	command.Flags().BoolVar(&apply.shouldApply, "apply", false, "apply the plan that was printed for --epoch")
	command.Flags().Uint64Var(&apply.epoch, "epoch", 0, "the map epoch `N` of the plan to apply")
	command.Flags().BoolVarP(&apply.isConfirmed, "yes", "y", false, "print the plan and apply it")
	return apply
}

func (flags *applyFlags) run(arguments []string, submit submitPlan) error {
	if flags.shouldApply != flags.command.Flags().Changed("epoch") || (flags.shouldApply && flags.isConfirmed) {
		return newUsageError("pass either --apply with --epoch, or --yes, or neither to see the plan")
	}
	client, err := flags.connect(flags.command)
	if err != nil {
		return err
	}
	ctx := flags.command.Context()
	if flags.shouldApply || flags.skipsPlanRequest {
		plan, err := submit(ctx, client, new(clustermap.Epoch(flags.epoch)))
		if err != nil {
			return err
		}
		flags.printText(plan.description)
		return flags.printApplied(plan)
	}
	for planCount := 1; ; planCount++ {
		plan, err := submit(ctx, client, nil)
		if err != nil {
			return err
		}
		flags.printText(plan.description)
		if !flags.isConfirmed {
			return flags.printStaged(plan, arguments)
		}
		if plan, err = submit(ctx, client, &plan.epoch); err == nil {
			return flags.printApplied(plan)
		}
		if !errors.Is(err, membership.ErrConflict) || planCount == maxReplanCount {
			return err
		}
		flags.printText("\nThe map changed meanwhile; planning again.\n")
	}
}

func (flags *applyFlags) printText(text string) {
	if !flags.isJSON {
		fmt.Fprint(flags.command.OutOrStdout(), text)
	}
}

func (flags *applyFlags) printApplied(plan stagedPlan) error {
	if flags.isJSON {
		return printClusterJSON(flags.command, map[string]any{"plan": plan.value})
	}
	if !plan.isEmpty {
		flags.printText(fmt.Sprintf("\nApplied. The map is now at epoch %d.\n", plan.nextEpoch))
	}
	return nil
}

func (flags *applyFlags) printStaged(plan stagedPlan, arguments []string) error {
	applyCommand := formatApplyCommand(flags.command, arguments, plan.epoch)
	if flags.isJSON {
		return printClusterJSON(flags.command, map[string]any{"plan": plan.value, "apply_command": applyCommand})
	}
	if !plan.isEmpty {
		tokenNote := ""
		if flags.command.Flags().Changed("token") {
			tokenNote = " with the same --token"
		}
		flags.printText(fmt.Sprintf("\nNothing has changed yet. To apply this plan, run%s:\n  %s\n", tokenNote, applyCommand))
	}
	return nil
}

// formatApplyCommand returns the shell command that applies the plan at epoch. It leaves out the token, which is a secret.
func formatApplyCommand(command *cobra.Command, arguments []string, epoch clustermap.Epoch) string {
	words := []string{command.CommandPath()}
	for _, argument := range arguments {
		words = append(words, quoteShellWord(argument))
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), ",")
		}
		switch isSwitch := flag.Value.Type() == "bool"; {
		case flag.Name == "token":
		case !isSwitch:
			words = append(words, "--"+flag.Name, quoteShellWord(value))
		case value == "true":
			words = append(words, "--"+flag.Name)
		}
	})
	return fmt.Sprintf("%s --apply --epoch %d", strings.Join(words, " "), epoch)
}

var plainShellWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
