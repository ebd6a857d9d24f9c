package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// clientFlags are the flags of the commands that use package client.
type clientFlags struct {
	target *targetFlags
	isJSON bool
	// deletesS3Videos is the flag --force-s3 of delete.
	deletesS3Videos bool
	// isBatch is set by export.
	isBatch bool
}

// videoFile is the JSON output for an uploaded or downloaded video.
type videoFile struct {
	File string `json:"file"`
	client.Video
}

func addClientFlags(command *cobra.Command) *clientFlags {
	flags := &clientFlags{target: addTargetFlags(command)}
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print one JSON object per video, each on its own line")
	return flags
}

// newClient returns a client of the selected cluster, which the caller closes.
func (flags *clientFlags) newClient(needsToken bool) (*client.Client, error) {
	resolved, err := flags.target.resolve()
	if err != nil {
		return nil, err
	}
	if needsToken && resolved.Token == "" {
		return nil, newUsageError("this command needs a token: pass --token or set %s", config.TokenVariable)
	}
	return client.New(client.Options{
		Endpoints: resolved.Endpoints, AdminEndpoints: resolved.AdminEndpoints, Token: resolved.Token, DeletesS3Videos: flags.deletesS3Videos,
		IsBatch: flags.isBatch,
	})
}

// printLine prints value under --json, and text otherwise.
func (flags *clientFlags) printLine(output io.Writer, value any, text string) (err error) {
	if flags.isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	_, err = fmt.Fprintln(output, text)
	return err
}

// parseVideoArgument reports a malformed ID as an invalid command line.
func parseVideoArgument(argument string) (client.Video, error) {
	video, err := client.ParseID(argument)
	if err != nil {
		return client.Video{}, newUsageError("%w", err)
	}
	return video, nil
}
