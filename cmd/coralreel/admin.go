package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// resolveAdminTarget returns the selected cluster, with its admin endpoints and a token.
func (flags *clientFlags) resolveAdminTarget() (target, error) {
	resolved, err := flags.target.resolveAdmin()
	if err == nil && resolved.Token == "" {
		err = newUsageError("this command needs the admin token: pass --token or set %s", config.TokenVariable)
	}
	return resolved, err
}

// connectAdmin returns a client of the first admin endpoint that answers.
func (flags *clientFlags) connectAdmin(command *cobra.Command) (*admin.Client, error) {
	resolved, err := flags.resolveAdminTarget()
	if err != nil {
		return nil, err
	}
	return admin.Connect(command.Context(), resolved.AdminEndpoints, resolved.Token)
}

// addReportFlags is addClientFlags for a command whose result is one JSON object.
func addReportFlags(command *cobra.Command) *clientFlags {
	flags := addClientFlags(command)
	command.Flags().Lookup("json").Usage = "print the result as one JSON object"
	return flags
}

// parseVideoIDs reports a malformed ID as an invalid command line.
func parseVideoIDs(arguments []string) ([]videoid.ID, error) {
	ids := make([]videoid.ID, len(arguments))
	for index, argument := range arguments {
		video, err := parseVideoArgument(argument)
		if err == nil {
			ids[index], err = videoid.Parse(video.ID)
		}
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}
